package latchkey.drill.load.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static latchkey.drill.load.net.Linux.Call.CLOSE;
import static latchkey.drill.load.net.Linux.Call.EPOLL_CREATE1;
import static latchkey.drill.load.net.Linux.Call.EPOLL_CTL;
import static latchkey.drill.load.net.Linux.Call.EPOLL_PWAIT2;
import static latchkey.drill.load.net.Linux.Call.EVENTFD2;
import static latchkey.drill.load.net.Linux.Call.READ;
import static latchkey.drill.load.net.Linux.Call.WRITE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thread's epoll set, its sockets by descriptor, and the native memory that they share. */
final class Poller {
  private static final int EPOLLIN = 1;
  private static final int EPOLLOUT = 4;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_MOD = 3;
  private static final int EVENT_BYTES = Linux.X86 ? 12 : 16;
  private static final int DATA_OFFSET = Linux.X86 ? 4 : 8;
  private static final int MAX_EVENTS = 256;

  private final Arena arena = Arena.ofAuto();
  final Linux linux = new Linux();

  /** Holds one system call's argument, and nothing between calls. */
  final MemorySegment scratch = arena.allocate(1 << 16, 8);

  private final MemorySegment events = arena.allocate((long) MAX_EVENTS * EVENT_BYTES, 8);
  private final MemorySegment one = arena.allocateFrom(JAVA_LONG, 1);
  private final Linux wakerLinux = new Linux();
  private final int epoll = Linux.checked(EPOLL_CREATE1, linux.call(EPOLL_CREATE1, 0));
  private final int waker =
      Linux.checked(EVENTFD2, linux.call(EVENTFD2, 0, Linux.NONBLOCK_CLOEXEC, 0));
  private @Nullable Socket[] sockets = new Socket[1024];
  private boolean closed;

  Poller() {
    control(EPOLL_CTL_ADD, waker, EPOLLIN);
  }

  void add(int fd, Socket socket) {
    if (fd >= sockets.length) {
      sockets = Arrays.copyOf(sockets, 2 * fd);
    }
    sockets[fd] = socket;
    control(EPOLL_CTL_ADD, fd, EPOLLIN);
  }

  void awaitWritable(int fd, boolean wanted) {
    control(EPOLL_CTL_MOD, fd, wanted ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

  /** Closing a descriptor also takes it out of the epoll set. */
  void close(int fd) {
    sockets[fd] = null;
    linux.call(CLOSE, fd);
  }

  /** Waits for sockets to be ready, and serves them. A stale event only costs an empty read. */
  void poll(long timeoutUs) {
    scratch.set(JAVA_LONG, 0, timeoutUs / 1_000_000);
    scratch.set(JAVA_LONG, 8, timeoutUs % 1_000_000 * 1000);
    int ready = linux.call(EPOLL_PWAIT2, epoll, events.address(), MAX_EVENTS, scratch.address(), 0);
    if (ready != -Linux.EINTR) {
      Linux.checked(EPOLL_PWAIT2, ready);
    }
    for (long at = 0; at < (long) ready * EVENT_BYTES; at += EVENT_BYTES) {
      int fd = events.get(JAVA_INT, at + DATA_OFFSET);
      int flags = events.get(JAVA_INT, at);
      Socket socket = sockets[fd];
      if (fd == waker) {
        linux.call(READ, waker, scratch.address(), Long.BYTES);
      } else if (socket != null) {
        socket.ready((flags & ~EPOLLOUT) != 0, (flags & EPOLLOUT) != 0);
      }
    }
  }

  /** Ends the current or next {@link #poll}. Any thread may call this. */
  synchronized void wake() {
    if (!closed) {
      wakerLinux.call(WRITE, waker, one.address(), Long.BYTES);
    }
  }

  synchronized void closeAll() {
    closed = true;
    Arrays.stream(sockets).filter(Objects::nonNull).forEach(Socket::close);
    linux.call(CLOSE, waker);
    linux.call(CLOSE, epoll);
  }

  private void control(int operation, int fd, int flags) {
    scratch.set(JAVA_INT, 0, flags);
    scratch.set(JAVA_INT, DATA_OFFSET, fd);
    Linux.checked(EPOLL_CTL, linux.call(EPOLL_CTL, epoll, operation, fd, scratch.address(), 0));
  }
}
