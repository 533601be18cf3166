package latchkey.runtime;

/**
 * Tells the demand that a process takes over from a lost neighbour from a flood. For one thread at
 * a time.
 *
 * <p>The {@link Capacity} counts only the sessions that started here, so it knows nothing of the
 * neighbour's, and would refuse half of the region's ordinary work (P12). A demand of about twice
 * the settled rate therefore counts as room, until a backlog has held work back for a while. See
 * journal/a-neighbours-clients-are-no-flood.md.
 */
final class Takeover {
  private static final double MOST_DEMAND_TIMES = 2.5;

  /** A flood may get in for seconds before it shows, so the last period is not trusted. */
  private static final long PERIOD_MS = 8000;

  private static final long HELD_AT_MOST_MS = 3000;
  private static final long LONGEST_MEMORY_MS = 12_000;

  /** The part of each millisecond with no such backlog that is taken off {@link #heldMs}. */
  private static final double FADING = 0.5;

  // These count only time with no backlog: the period before the last, the last, and this one.
  private double settledPerS;
  private double lastPerS;
  private long started;
  private long periodMs;

  private double heldMs;

  /** Takes a stretch of time, in which so much work started. */
  void note(long starts, long forMs, boolean prompt, boolean heldBack) {
    heldMs = Math.clamp(heldMs + forMs * (heldBack && !prompt ? 1 : -FADING), 0, LONGEST_MEMORY_MS);
    if (prompt && !heldBack) {
      started += starts;
      periodMs += forMs;
    }
    if (periodMs >= PERIOD_MS) {
      settledPerS = lastPerS;
      lastPerS = started * 1000.0 / periodMs;
      started = 0;
      periodMs = 0;
    }
  }

  /** The least room that there is taken to be. */
  double roomPerS(double demandPerS) {
    return heldMs < HELD_AT_MOST_MS && demandPerS <= MOST_DEMAND_TIMES * settledPerS
        ? demandPerS
        : 0;
  }
}
