package latchkey.runtime;

import java.util.function.LongSupplier;

/**
 * Counts the times that the whole process stood still, so that a wait which ran out meanwhile can
 * begin again (P11). Any thread may ask.
 *
 * <p>Each question shows that the process runs. So one thread that is stuck makes no pause, as long
 * as another keeps asking.
 */
public final class Pauses {
  /** Somebody must ask this often. */
  public static final long ASK_EVERY_MS = 250;

  /** A shorter one leaves a command a second of its time. */
  private static final long SHORTEST_MS = 750;

  private final LongSupplier monotonicMs;
  private long askedAtMs;
  private int count;

  public Pauses(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    askedAtMs = monotonicMs.getAsLong();
  }

  /** How many there have been, one that is just ending included. */
  public synchronized int count() {
    long nowMs = monotonicMs.getAsLong();
    count += nowMs - askedAtMs >= SHORTEST_MS ? 1 : 0;
    askedAtMs = nowMs;
    return count;
  }
}
