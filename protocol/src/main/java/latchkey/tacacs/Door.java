package latchkey.tacacs;

import latchkey.linux.Linux;
import latchkey.linux.Poller;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One listening socket as one thread sees it, with the connections that the kernel has queued. */
final class Door implements Poller.Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(Door.class);

  private static final int STREAK_PER_ACCEPT = 2;

  private final Worker worker;
  private final int listening;

  /** The most that it takes in a turn, or 0 while it is shut or another thread's. */
  private int most;

  /**
   * How many it has taken since it was last found empty. An accept that finds none costs more than
   * another poll, so it takes one in a turn until this shows that a queue stands.
   */
  private int streak;

  private long lastTurn;

  Door(Worker worker, int listening) {
    this.worker = worker;
    this.listening = listening;
  }

  void open(int mostInATurn) {
    most = mostInATurn;
    worker.poller.watch(listening, this, true, false);
  }

  void shut() {
    most = 0;
    worker.poller.forget(listening);
  }

  @Override
  public void ready() {
    streak = worker.turns - lastTurn > 1 ? 0 : streak;
    take(Math.min(most, Math.max(1, streak / STREAK_PER_ACCEPT)));
  }

  void takeMost() {
    take(most);
  }

  /** As {@link latchkey.linux.Sockets#accept}, even while it is another thread's. */
  int accept() {
    return worker.sockets.accept(listening);
  }

  private void take(int expected) {
    lastTurn = worker.turns;
    for (int taken = 0; taken < expected; taken++) {
      int fd = accept();
      if (fd >= 0) {
        worker.take(fd, worker.sockets.peer());
      } else if (fd != -Linux.ECONNABORTED) {
        streak = taken;
        if (fd != -Linux.EAGAIN && fd != -Linux.EINVAL) { // The second, while it refuses all.
          LOG.warn("TACACS+: no new connections for a second: {}", Linux.describe(-fd));
          shut();
        }
        return;
      }
    }
    streak = Math.min(streak + expected, STREAK_PER_ACCEPT * most);
  }
}
