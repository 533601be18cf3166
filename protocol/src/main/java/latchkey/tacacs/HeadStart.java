package latchkey.tacacs;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import latchkey.runtime.Pauses;

/**
 * Lets a woken server fetch its lease before one thread reads what has queued meanwhile. Nothing
 * can be permitted until then, and each request that waited for the lease would delay it.
 */
final class HeadStart {
  /** A stop this long outlasts any lease. */
  private static final long LONG_STOP_MS = 1700;

  /**
   * Of running time. It leaves some of what {@link Deadlines} gives for the denials that are owed.
   */
  private static final long LASTS_MS = 75;

  private final Supplier<Pauses.Reading> pauses;
  private final BooleanSupplier leased;

  /** By the clock that counts no stops, since a collection often follows. */
  private long endsAtMs = Long.MIN_VALUE;

  HeadStart(Supplier<Pauses.Reading> pauses, BooleanSupplier leased) {
    this.pauses = pauses;
    this.leased = leased;
  }

  boolean isRunning() {
    if (leased.getAsBoolean()) {
      return false;
    }
    Pauses.Reading now = pauses.get();
    if (now.lastStopMs() >= LONG_STOP_MS && now.nextStopMs() < LONG_STOP_MS / 2) {
      endsAtMs = now.runningMs() - now.burstMs() + LASTS_MS;
    }
    return now.runningMs() < endsAtMs;
  }
}
