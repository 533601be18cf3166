package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's epoll set and tasks. Only {@link #execute} may be called from other threads. */
public final class Poller implements Executor, AutoCloseable {
  /** The owner of a descriptor. */
  public interface Watcher {
    /** May be called for nothing, when a descriptor's number was just used again. */
    void ready();
  }

  private static final int EPOLLIN = 1;
  private static final int EPOLLOUT = 4;
  private static final int EPOLLET = 1 << 31;
  private static final int EPOLL_CLOEXEC = 0x80000;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_DEL = 2;
  private static final int EPOLL_CTL_MOD = 3;

  /** {@code struct epoll_event} is packed on x86-64 alone. */
  private static final int EVENT_BYTES = Linux.X86 ? 12 : 16;

  private static final int DATA_OFFSET = Linux.X86 ? 4 : 8;
  private static final int MAX_EVENTS = 256;

  private static final ScopedValue<List<Poller>> HELD_ALARMS = ScopedValue.newInstance();

  private final Arena arena = Arena.ofAuto();
  private final Linux linux = new Linux();
  private final MemorySegment argument = arena.allocate(JAVA_LONG, 2);
  private final MemorySegment events = arena.allocate((long) MAX_EVENTS * EVENT_BYTES, Long.BYTES);
  private final int epoll =
      Linux.checked("epoll_create1", linux.call(Call.EPOLL_CREATE1, EPOLL_CLOEXEC));

  /** These two are by descriptor. One with no interest is not in the epoll set. */
  private @Nullable Watcher[] watchers = {};

  private int[] interests = {};

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final Linux wakersLinux = new Linux();
  private final MemorySegment one = arena.allocateFrom(JAVA_LONG, 1);
  private final int alarm =
      Linux.checked("eventfd", linux.call(Call.EVENTFD2, 0, Linux.NONBLOCK_CLOEXEC, 0));
  private boolean closed;
  private boolean hasJustFailed;
  private long lastSleepNs;

  public Poller() {
    // Each write is an edge, so the counter need never be read.
    watchEdges(alarm, () -> {}, false);
  }

  /** Takes over closing the descriptor. Costs a system call only if the interest changes. */
  public void watch(int fd, Watcher watcher, boolean reads, boolean writes) {
    watch(fd, watcher, (reads ? EPOLLIN : 0) | (writes ? EPOLLOUT : 0));
  }

  /** As {@link #watch}, but the watcher hears of each change once, and must read all there is. */
  public void watchEdges(int fd, Watcher watcher, boolean writes) {
    watch(fd, watcher, EPOLLET | EPOLLIN | (writes ? EPOLLOUT : 0));
  }

  private void watch(int fd, Watcher watcher, int interest) {
    if (fd >= watchers.length) {
      watchers = Arrays.copyOf(watchers, 2 * fd + 1);
      interests = Arrays.copyOf(interests, watchers.length);
    }
    if (watchers[fd] == null) {
      watchers[fd] = watcher;
    }
    if (interest != interests[fd]) {
      int change =
          interests[fd] == 0 ? EPOLL_CTL_ADD : interest == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
      argument.set(JAVA_INT, 0, interest);
      argument.set(JAVA_INT, DATA_OFFSET, fd);
      Linux.checked(
          "epoll_ctl", linux.call(Call.EPOLL_CTL, epoll, change, fd, argument.address(), 0));
      interests[fd] = interest;
    }
  }

  /** Stops watching a descriptor, if it did, and leaves closing it to somebody else. */
  public void forget(int fd) {
    Watcher watcher = fd < watchers.length ? watchers[fd] : null;
    if (watcher != null) {
      watch(fd, watcher, 0);
      watchers[fd] = null;
    }
  }

  /** Closes a descriptor, watched or not. That also takes it out of the epoll set. */
  public void close(int fd) {
    if (fd < watchers.length) {
      watchers[fd] = null;
      interests[fd] = 0;
    }
    Linux.callBlind(Call.CLOSE, fd, 0, 0, 0, 0);
  }

  /** The action may close descriptors. */
  public void forEach(Consumer<Watcher> action) {
    for (int fd = 0; fd < watchers.length; fd++) {
      Watcher watcher = watchers[fd];
      if (watcher != null) {
        action.accept(watcher);
      }
    }
  }

  /**
   * Waits for a descriptor or a task, and serves those that are ready. A time that is not whole
   * milliseconds needs Linux 5.11.
   */
  public void poll(long timeoutUs) {
    pollDescriptors(timeoutUs);
    runTasks(Integer.MAX_VALUE);
  }

  /**
   * The first half of {@link #poll}. A task ends the wait, but is not run. True if more may be
   * ready than it has served.
   */
  public boolean pollDescriptors(long timeoutUs) {
    // Raised before the tasks are looked at, so a task is either seen here or sounds the alarm.
    asleep.set(true);
    long startNs = System.nanoTime();
    int ready = await(tasks.isEmpty() ? timeoutUs : 0);
    lastSleepNs = System.nanoTime() - startNs;
    asleep.set(false);
    for (int i = 0; i < ready; i++) {
      Watcher watcher = watchers[events.get(JAVA_INT, (long) i * EVENT_BYTES + DATA_OFFSET)];
      if (watcher != null) {
        watcher.ready();
      }
    }
    return ready == MAX_EVENTS;
  }

  /** How long the last poll was in the kernel. */
  public long lastSleepNs() {
    return lastSleepNs;
  }

  /**
   * The second half, which never waits. It runs at most this many tasks, and says whether that was
   * all. While any are left, a poll does not wait either.
   */
  public boolean runTasks(int most) {
    for (int ran = 0; ran < most && !tasks.isEmpty(); ran++) {
      tasks.remove().run();
    }
    return tasks.isEmpty();
  }

  /** Runs the task in the current or next {@link #poll}. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      if (HELD_ALARMS.isBound()) {
        HELD_ALARMS.get().add(this);
      } else {
        soundAlarm();
      }
    }
  }

  /**
   * Runs work that gives pollers many tasks, and only then wakes each. A poller would otherwise
   * wake for nearly every task, often on the CPU of the thread that has yet to give out the rest.
   */
  public static void wakingOnce(Runnable work) {
    var held = new ArrayList<Poller>();
    try {
      ScopedValue.where(HELD_ALARMS, held).run(work);
    } finally {
      held.forEach(Poller::soundAlarm);
    }
  }

  /** Closes every descriptor, without telling its watcher. */
  @Override
  public synchronized void close() {
    closed = true;
    for (int fd = 0; fd < watchers.length; fd++) {
      if (watchers[fd] != null) {
        close(fd);
      }
    }
    linux.call(Call.CLOSE, epoll);
  }

  private synchronized void soundAlarm() {
    if (!closed) {
      wakersLinux.call(Call.WRITE, alarm, one.address(), Long.BYTES);
    }
  }

  /**
   * A wait is interrupted when the process wakes from a pause, and the caller must then look round
   * before it waits again. So only the wait after a failed one asks for its error.
   */
  private int await(long timeoutUs) {
    Call call = Call.EPOLL_PWAIT;
    long timeout = timeoutUs / 1000;
    if (timeoutUs % 1000 != 0) {
      Linux.writeTimespec(timeoutUs, argument);
      call = Call.EPOLL_PWAIT2;
      timeout = argument.address();
    }
    if (!hasJustFailed) {
      int ready = Linux.callBlind(call, epoll, events.address(), MAX_EVENTS, timeout, 0);
      hasJustFailed = ready < 0;
      return Math.max(0, ready);
    }
    hasJustFailed = false;
    int ready = linux.call(call, epoll, events.address(), MAX_EVENTS, timeout, 0);
    return ready == -Linux.EINTR ? 0 : Linux.checked("epoll_wait", ready);
  }
}
