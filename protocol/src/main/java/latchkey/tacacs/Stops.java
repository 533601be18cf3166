package latchkey.tacacs;

import latchkey.runtime.Pauses;

/** What one thread has seen of the times that its process stood still, by that thread's clock. */
final class Stops {
  private static final long FRESH_MS = 250;

  /** A process that has run for this long since its last stop no longer runs in bursts. */
  private static final long LONGEST_BURST_MS = 500;

  private Pauses.Reading atWaking = new Pauses.Reading(0, 0);
  private boolean justWoke;
  private long notedAtMs = Long.MIN_VALUE / 2;
  private long wokeAtMs = Long.MIN_VALUE;
  private long lastMs;
  private long lastButOneMs;

  /** A stop may fall between the clock and the reading, so the next call dates it again. */
  void note(Pauses.Reading reading, long nowMs) {
    if (reading.runningMs() - atWaking.runningMs() > LONGEST_BURST_MS) {
      lastMs = 0;
    }
    long stopMs = reading.stillMs() - atWaking.stillMs();
    wokeAtMs = stopMs > 0 || justWoke ? nowMs : wokeAtMs;
    justWoke = stopMs > 0;
    notedAtMs = nowMs;
    if (justWoke) {
      atWaking = reading;
      lastButOneMs = lastMs;
      lastMs = stopMs;
    }
  }

  boolean isFresh(long nowMs) {
    return nowMs - notedAtMs < FRESH_MS;
  }

  /** Whether a request that arrived then has met a stop, or is about to. */
  boolean mayHoldUp(long arrivedMs) {
    return arrivedMs < wokeAtMs || nextMayLastMs(1) > 0;
  }

  /** A guess for so many stops, with some room. It is 0 unless the process runs in bursts. */
  long nextMayLastMs(int stops) {
    return Math.min(lastMs, lastButOneMs) * (2L * stops + 1) / 2;
  }
}
