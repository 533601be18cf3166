package latchkey.server.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Notices afterwards that a thread stood still, because its process was paused or starved. What the
 * thread reads next may have waited in a socket for all of that time.
 *
 * <p>The thread itself calls {@link #tick} while it has connections, and any thread may ask.
 */
final class Stalls {
  /** Each tick is a wake-up, which is most of what an idle connection costs. */
  static final long TICK_MS = 150;

  private static final long STALL_NANOS = MILLISECONDS.toNanos(300);

  /** By then the thread has read the first bytes of every request that waited. */
  private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(10_000);

  private final LongSupplier clockNanos;
  private long tickNanos;
  private long beganNanos;
  private long endedNanos;
  private long resumedNanos;

  /** A tick may come before the sockets are polled, so a stall lasts until the one after it. */
  private boolean recovering;

  Stalls(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    tickNanos = clockNanos.getAsLong();
    beganNanos = endedNanos = resumedNanos = tickNanos - 2 * BACKLOG_NANOS;
  }

  synchronized void tick() {
    long nowNanos = clockNanos.getAsLong();
    if (isStalled(nowNanos)) {
      beganNanos = recovering ? beganNanos : tickNanos;
      endedNanos = nowNanos;
    }
    recovering = nowNanos - tickNanos > STALL_NANOS;
    tickNanos = nowNanos;
  }

  /** Ticks begin again, after a time in which no connection was open. */
  synchronized void resume() {
    tickNanos = resumedNanos = clockNanos.getAsLong();
    recovering = false;
  }

  /**
   * Takes a new connection. If it came while there were no ticks, only its own wait shows a stall.
   * A client sends no request before the handshake is answered, so that wait is all that counts.
   */
  synchronized void accepted(LongSupplier quietMs) {
    long nowNanos = clockNanos.getAsLong();
    if (nowNanos - resumedNanos < BACKLOG_NANOS) {
      long waitedNanos = MILLISECONDS.toNanos(Math.min(quietMs.getAsLong(), Integer.MAX_VALUE));
      if (waitedNanos > Math.max(STALL_NANOS, nowNanos - resumedNanos)) {
        beganNanos = nowNanos - Math.max(waitedNanos, recovering ? nowNanos - beganNanos : 0);
        endedNanos = nowNanos;
        recovering = true;
      }
    }
  }

  /**
   * The earliest time at which bytes that are read now can have reached this machine.
   *
   * @param quietMs how long ago the kernel last got data for their socket; asked only after a stall
   */
  synchronized long earliestArrivalNanos(LongSupplier quietMs) {
    long nowNanos = clockNanos.getAsLong();
    if (isStalled(nowNanos)) {
      return recovering ? beganNanos : tickNanos;
    }
    long sinceNanos = nowNanos - endedNanos;
    boolean waited =
        sinceNanos < BACKLOG_NANOS && MILLISECONDS.toNanos(quietMs.getAsLong()) >= sinceNanos;
    return waited ? beganNanos : nowNanos;
  }

  synchronized boolean anySince(long sinceNanos) {
    return isStalled(clockNanos.getAsLong()) || endedNanos - sinceNanos > 0;
  }

  private boolean isStalled(long nowNanos) {
    return recovering || nowNanos - tickNanos > STALL_NANOS;
  }
}
