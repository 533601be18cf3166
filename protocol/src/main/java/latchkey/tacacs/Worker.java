package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import latchkey.linux.Host;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import latchkey.linux.PollingThread;
import latchkey.linux.Sockets;
import latchkey.runtime.Backlog;
import latchkey.tacacs.Senders.Sender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread, its listening sockets, and the connections that it accepted. */
final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** As many as one poll serves, so that new and held connections get equal turns. */
  private static final int ACCEPTS_PER_TURN = 256;

  private static final int STREAK_PER_ACCEPT = 2;

  /** Those in the queue have then waited for about a millisecond. */
  private static final int STREAK_THAT_CALLS_HELP = Integer.getInteger("streak", 16);

  private static final int NOWHERE = -1;

  /** One pass enforces every connection's time limits, so none needs a timer. */
  private static final long SWEEP_MS = 1000;

  /** While requests are prompt, one turn in this time asks how long they have waited. */
  private static final long SAMPLE_GAP_MS = 5;

  /**
   * A synced group of records brings a hundred replies at once, and a command or a login should not
   * wait for them all. So a turn sends only a few. Once some have been left for this long, it sends
   * a quarter of them as well, so that they cannot pile up.
   */
  private static final long LATE_REPLIES_WAIT_MS = 3;

  private static final int LATE_REPLIES_PER_TURN = 4;

  /** Most are replies for which a user waits, so they go before the records'. */
  private static final int TASKS_PER_TURN = 64;

  private static final int MAX_SPARE_SOCKETS = 1024;

  final Poller poller = new Poller();
  final Sockets sockets = new Sockets();
  final Batch batch = new Batch();
  final ByteBuffer spare = Batch.newSpace();
  final Backlog backlog = new Backlog();
  final Deadlines deadlines;
  final Clients clients;
  final Admission.Tally admission;
  final Holdings<DeviceSocket> holdings;
  private final HeadStart headStart;
  private final List<Door> doors;
  private final List<Worker> helpers;

  /** The listening socket of another thread's that this one is to empty. */
  private final AtomicInteger helpsAt = new AtomicInteger(NOWHERE);

  private final PollingThread thread;
  private final Deque<DeviceSocket> spareSockets = new ArrayDeque<>();

  /** The tasks that will answer records, and the socket of each. */
  private final Deque<Runnable> lateTasks = new ArrayDeque<>();

  private final Deque<DeviceSocket> lateSockets = new ArrayDeque<>();

  /** See {@link TacacsListener#refuseAll}. */
  volatile boolean isToRefuse;

  private boolean isRefusing;
  private long turns;
  private long sampleAtMs = monotonicMs();

  /** The gap counts from here, since the process may be paused before the turn ends. */
  private long sampledAtMs;

  /** Of this turn, or -1. Held connections are served promptly even while new ones queue. */
  private long longestWaitMs = -1;

  private long repliesDueMs = Long.MAX_VALUE;
  private long sweepAtMs = monotonicMs() + SWEEP_MS;

  Worker(
      String name,
      List<Integer> listening,
      List<Worker> helpers,
      Clients clients,
      Admission.Tally admission,
      long maxHeldBytes) {
    this.doors = listening.stream().map(Door::new).toList();
    this.helpers = helpers;
    this.clients = clients;
    this.deadlines = new Deadlines(clients::pauses, clients::hasALease);
    this.headStart = new HeadStart(clients::pauses, clients::hasALease);
    this.admission = admission;
    this.holdings = new Holdings<>(maxHeldBytes);
    doors.forEach(door -> door.watch(true));
    thread = new PollingThread(name, poller, this::turn, this::release);
    thread.start();
  }

  static long monotonicMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  void stop() {
    thread.stop();
  }

  void wake() {
    poller.execute(() -> {});
  }

  private void release() {
    admission.releaseAll();
    batch.close();
  }

  private void turn() {
    if (isRefusing != isToRefuse) {
      isRefusing = !isRefusing;
      doors.forEach(door -> door.watch(!isRefusing));
      if (isRefusing) {
        forEachSocket(DeviceSocket::hangUp);
      }
    }
    long startMs = monotonicMs();
    long sleepMs = Math.min(deadlines.settle(startMs), startMs + SWEEP_MS) - startMs;
    if (headStart.isRunning()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      return;
    }
    turns++;
    int helped = helpsAt.get();
    boolean isIdle = lateTasks.isEmpty() && helped == NOWHERE;
    if (poller.pollDescriptors(isIdle ? MILLISECONDS.toMicros(sleepMs) : 0)) {
      // Or each door, with all who wait at it, would count as one among thousands of busy sockets.
      doors.forEach(Door::takeMost);
    }
    if (helped != NOWHERE && accept(helped, Batch.MAX_SOCKETS) != 0) {
      helpsAt.set(NOWHERE);
    }
    batch.serve();
    if (longestWaitMs >= 0) {
      long nowMs = monotonicMs();
      backlog.note(longestWaitMs, nowMs);
      sampleAtMs = longestWaitMs < Backlog.PROMPT_MS ? sampledAtMs + SAMPLE_GAP_MS : nowMs;
      longestWaitMs = -1;
    }
    sendLateReplies();

    if (monotonicMs() >= sweepAtMs) {
      sweepAtMs = monotonicMs() + SWEEP_MS;
      sweep();
    }
  }

  private void sendLateReplies() {
    poller.runTasks(TASKS_PER_TURN);
    if (lateTasks.isEmpty()) {
      return;
    }
    long nowMs = monotonicMs();
    int most = LATE_REPLIES_PER_TURN + (nowMs < repliesDueMs ? 0 : lateTasks.size() / 4);
    for (int sent = 0; sent < most && !lateTasks.isEmpty(); sent++) {
      lateSockets.remove().resume(lateTasks.remove());
    }
    repliesDueMs =
        lateTasks.isEmpty() ? Long.MAX_VALUE : Math.min(repliesDueMs, nowMs + LATE_REPLIES_WAIT_MS);
  }

  /** Has the socket run a task in this turn or a later one. Any thread may call it. */
  void defer(DeviceSocket socket, Runnable task) {
    if (thread.isCurrent()) {
      lateSockets.add(socket);
      lateTasks.add(task);
    } else {
      poller.execute(() -> defer(socket, task));
    }
  }

  void keepSpare(DeviceSocket closed) {
    if (spareSockets.size() < MAX_SPARE_SOCKETS) {
      spareSockets.push(closed);
    }
  }

  /** How long what was just read from this socket had been at this machine, if that is long. */
  long waitedMs(int fd, long nowMs) {
    if (nowMs < sampleAtMs) {
      return 0;
    }
    sampledAtMs = nowMs;
    long waitedMs = sockets.quietMs(fd);
    longestWaitMs = Math.max(longestWaitMs, waitedMs);
    return waitedMs;
  }

  /** Takes so many connections and gives 0, or else gives the error that ended it. */
  private int accept(int listening, int count) {
    for (int taken = 0; taken < count; taken++) {
      int fd = sockets.accept(listening);
      if (fd >= 0) {
        take(fd, sockets.peer());
      } else if (fd != -Linux.ECONNABORTED) {
        return -fd;
      }
    }
    return 0;
  }

  /** The request has mostly come already, and is then answered without ever joining the poll. */
  private void take(int fd, Host peer) {
    Sender sender = admission.admit(peer);
    if (sender == null) {
      sockets.close(fd);
      return;
    }
    DeviceSocket socket = spareSockets.poll();
    if (socket == null) {
      socket = new DeviceSocket(this, fd, sender);
    } else {
      socket.open(fd, sender);
    }
    socket.ready();
  }

  private void sweep() {
    doors.forEach(door -> door.watch(!isRefusing));
    forEachSocket(DeviceSocket::checkTime);
  }

  private void forEachSocket(Consumer<DeviceSocket> action) {
    poller.forEach(
        watcher -> {
          if (watcher instanceof DeviceSocket socket) {
            action.accept(socket);
          }
        });
  }

  /** One listening socket, with the connections that the kernel has queued on it. */
  private final class Door implements Poller.Watcher {
    private final int listening;

    /**
     * How many it has taken since it was last found empty. An accept that finds none costs more
     * than another poll, so it takes one in a turn until this shows that a queue stands.
     */
    private int streak;

    private long lastTurn;
    private boolean isOpen;

    Door(int listening) {
      this.listening = listening;
    }

    @Override
    public void ready() {
      streak = turns - lastTurn > 1 ? 0 : streak;
      take(Math.clamp(streak / STREAK_PER_ACCEPT, 1, most()));
    }

    void takeMost() {
      take(most());
    }

    private int most() {
      return Math.ceilDiv(ACCEPTS_PER_TURN, doors.size());
    }

    private void take(int expected) {
      lastTurn = turns;
      int error = isOpen ? accept(listening, expected) : Linux.EAGAIN;
      if (error == 0) {
        streak = Math.min(streak + expected, STREAK_PER_ACCEPT * most());
        if (streak >= STREAK_THAT_CALLS_HELP) {
          callHelp();
        }
        return;
      }
      streak = expected / 2;
      if (error != Linux.EAGAIN && error != Linux.EINVAL) { // The second, while it refuses all.
        LOG.warn("TACACS+: no new connections for a second: {}", Linux.describe(error));
        watch(false);
      }
    }

    private void callHelp() {
      for (int i = 0; i < helpers.size(); i++) {
        Worker helper = helpers.get(i);
        if (helper.helpsAt.get() == NOWHERE && helper.helpsAt.compareAndSet(NOWHERE, listening)) {
          helper.wake();
          return;
        }
      }
    }

    void watch(boolean wanted) {
      isOpen = wanted;
      poller.watch(listening, this, wanted, false);
    }
  }
}
