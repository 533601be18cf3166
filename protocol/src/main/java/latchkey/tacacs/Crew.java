package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Decides how many of a port's threads are on duty. A thread that sleeps between requests pays for
 * each waking and finds its CPU's caches cold, so as few serve as keep up. More join within
 * moments, and they leave one at a time. Any thread may call it. See
 * journal/threads-that-follow-the-load.md.
 */
final class Crew {
  private static final long LOOK_EVERY_NS = MILLISECONDS.toNanos(25);
  private static final long LEAVE_EVERY_NS = SECONDS.toNanos(1);

  /** More than the usual threads wait this long, which outlasts the queue after a collection. */
  private static final long OVERLOAD_NS = MILLISECONDS.toNanos(150);

  // Shares of a thread's time.
  private static final double FULL = 0.93;
  private static final double COMFORTABLE = 0.7;
  private static final double BEARABLE = 0.9;

  /** Fewer threads would save such a server nothing, and a rush finds it ready. */
  private static final double IDLE = 0.1;

  private final Threads threads;
  private final LongSupplier busyNs;
  private final IntConsumer onChange;
  private final AtomicLong lookAtNs;
  private volatile int size;

  // This object's lock guards these.
  private Reading lastLook;
  private Reading lastLeave;
  private long fullForNs;

  private record Reading(long atNs, long busyNs) {
    double busyThreadsSince(Reading earlier) {
      return (double) (busyNs - earlier.busyNs) / (atNs - earlier.atNs);
    }
  }

  /**
   * @param busyNs how long all the threads together have been awake, from 0
   */
  Crew(Threads threads, LongSupplier busyNs, IntConsumer onChange, long nowNs) {
    this.threads = threads;
    this.busyNs = busyNs;
    this.onChange = onChange;
    size = threads.usual();
    lastLook = lastLeave = new Reading(nowNs, 0);
    lookAtNs = new AtomicLong(nowNs + LOOK_EVERY_NS);
  }

  /** Those with lower numbers are on duty. */
  int size() {
    return size;
  }

  /** Each thread calls it after each turn. */
  void review(long nowNs) {
    long dueNs = lookAtNs.get();
    if (nowNs - dueNs >= 0
        && threads.least() < threads.most()
        && lookAtNs.compareAndSet(dueNs, nowNs + LOOK_EVERY_NS)) {
      look(nowNs);
    }
  }

  private synchronized void look(long nowNs) {
    if (nowNs - lastLook.atNs() <= 0) {
      return; // Another thread has overtaken this one.
    }
    var now = new Reading(nowNs, busyNs.getAsLong());
    boolean isFull = now.busyThreadsSince(lastLook) >= FULL * size;
    fullForNs = isFull ? fullForNs + nowNs - lastLook.atNs() : 0;
    lastLook = now;
    if (isFull && size < threads.usual()) {
      resize(Math.min(2 * size, threads.usual()), now);
    } else if (fullForNs >= OVERLOAD_NS) {
      resize(threads.most(), now);
    } else if (nowNs - lastLeave.atNs() >= LEAVE_EVERY_NS) {
      resize(canSpareOne(now.busyThreadsSince(lastLeave)) ? size - 1 : size, now);
    }
  }

  private boolean canSpareOne(double busy) {
    return size > threads.usual()
        ? busy <= BEARABLE * (size - 1)
        : size > threads.least() && busy > IDLE && busy <= COMFORTABLE * (size - 1);
  }

  private void resize(int next, Reading now) {
    lastLeave = now;
    if (next != size) {
      size = next;
      fullForNs = 0;
      onChange.accept(next);
    }
  }
}
