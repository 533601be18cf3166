package latchkey.consensus;

/**
 * When a leader may append its next entry. An entry costs the three members as much CPU as five
 * whole sessions do, so a busy leader makes fewer and fuller ones. One that is not busy holds back
 * nothing for that. See journal/fewer-and-fuller-entries.md.
 */
final class EntryTimes {
  /** So many may come closer together than the pace's mean gap. */
  private static final int BURST = 32;

  private final Replica.Pace pace;
  private long lastAtMs = Long.MIN_VALUE / 2;

  /** When the entries so far will have been paid for, at the mean gap. */
  private long paidAtMs = Long.MIN_VALUE / 2;

  EntryTimes(Replica.Pace pace) {
    this.pace = pace;
  }

  long lastAtMs() {
    return lastAtMs;
  }

  long nextAtMs(boolean isAnyInFlight) {
    return isAnyInFlight ? Math.max(paidAtMs, lastAtMs + pace.spacingMs()) : paidAtMs;
  }

  /** A full entry goes at once, and leaves no more debt than any other. */
  void appended(long nowMs) {
    lastAtMs = nowMs;
    paidAtMs = Math.clamp(paidAtMs, nowMs - BURST * pace.meanGapMs(), nowMs) + pace.meanGapMs();
  }
}
