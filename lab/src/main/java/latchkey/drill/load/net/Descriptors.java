package latchkey.drill.load.net;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import latchkey.linux.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * One thread's socket descriptors. Making, watching and closing one is a third of what a short
 * connection costs, so those whose connection is over are kept for the next.
 */
final class Descriptors {
  /** For the requests that cannot wait for a socket, once those that can have taken the rest. */
  private static final int RESERVE = Linux.openFileLimit() / 40;

  /** Nearly a quarter of the process's descriptors stay free for HTTPS connections and files. */
  private static final Semaphore ALLOWED = new Semaphore(Linux.openFileLimit() / 4 * 3 + RESERVE);

  private static final int MOST_SPARE = 512;

  /** An open descriptor, whose events go to the socket that has it now. */
  static final class Descriptor implements Poller.Watcher {
    final int fd;
    @Nullable Socket user;

    private Descriptor(int fd) {
      this.fd = fd;
    }

    @Override
    public void ready() {
      if (user != null) {
        user.ready();
      }
    }
  }

  private final Poller poller;
  private final Sockets sockets;
  private final Deque<Descriptor> spare = new ArrayDeque<>();

  Descriptors(Poller poller, Sockets sockets) {
    this.poller = poller;
    this.sockets = sockets;
  }

  /** A new one with this option set, or null if the process has none left. */
  @Nullable Descriptor open(Sockets.Type type, InetAddress target, Sockets.Option option) {
    if (!ALLOWED.tryAcquire()) {
      return null;
    }
    int fd = sockets.open(type, target);
    if (fd == -Linux.EMFILE) {
      ALLOWED.release();
      return null;
    }
    var descriptor = new Descriptor(Linux.checked("socket", fd));
    sockets.set(fd, option);
    sockets.set(fd, Sockets.Option.STAMP_ARRIVALS);
    poller.watchEdges(fd, descriptor, false);
    return descriptor;
  }

  boolean hasOnlyItsReserve() {
    return spare.isEmpty() && ALLOWED.availablePermits() <= RESERVE;
  }

  /** One that {@link #keep} kept, if there is any. */
  @Nullable Descriptor takeSpare() {
    return spare.pollLast();
  }

  /** Resets its connection, so that whatever the peer has not read is lost. */
  void keep(Descriptor descriptor) {
    descriptor.user = null;
    if (spare.size() < MOST_SPARE && sockets.disconnect(descriptor.fd) == 0) {
      spare.add(descriptor);
    } else {
      close(descriptor);
    }
  }

  void close(Descriptor descriptor) {
    descriptor.user = null;
    poller.close(descriptor.fd);
    ALLOWED.release();
  }

  void closeAll() {
    poller.forEach(
        watcher -> {
          if (watcher instanceof Descriptor descriptor) {
            close(descriptor);
          }
        });
  }
}
