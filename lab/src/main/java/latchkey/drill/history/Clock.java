package latchkey.drill.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Microseconds since a wall-clock time. The wall clock is read once, so this never jumps, and the
 * clocks of two processes differ only by what their machines' did then.
 */
public final class Clock {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;

  private static final long EPOCH_MINUS_MONOTONIC_US = measureOffset();

  private final long zeroEpochUs;

  public Clock(long zeroEpochUs) {
    this.zeroEpochUs = zeroEpochUs;
  }

  public static long epochUs() {
    return System.nanoTime() / 1000 + EPOCH_MINUS_MONOTONIC_US;
  }

  /** Unix seconds, as a device writes them in its records. */
  public static long epochS() {
    return epochUs() / SECOND;
  }

  /** How far the wall clock has been set, or run on through a suspension, since it was read. */
  public static long stepUs() {
    return measureOffset() - EPOCH_MINUS_MONOTONIC_US;
  }

  public static long micros(double seconds) {
    return Math.round(seconds * SECOND);
  }

  public long zeroEpochUs() {
    return zeroEpochUs;
  }

  public long nowUs() {
    return epochUs() - zeroEpochUs;
  }

  public void sleepUntil(long timeUs) throws InterruptedException {
    for (long left = timeUs - nowUs(); left > 0; left = timeUs - nowUs()) {
      LockSupport.parkNanos(left * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** A delay between the two readings only lowers the result, so the largest of many is right. */
  private static long measureOffset() {
    long offset = Long.MIN_VALUE;
    for (int i = 0; i < 100; i++) {
      long wallUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      offset = Math.max(offset, wallUs - System.nanoTime() / 1000);
    }
    return offset;
  }
}
