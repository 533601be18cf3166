package latchkey.consensus.health;

/**
 * How long committed entries wait before this member applies them. One that has just started has
 * the whole log seconds before it has replayed it.
 */
final class ApplyLag {
  /** The entry that opens a term is never applied, so the last few do not count. */
  private static final long SPARE_ENTRIES = 8;

  private volatile long dueIndex;

  // One entry at a time is timed.
  private long timedIndex;
  private long timedSinceMs;
  private long lastWaitMs;

  /** Takes a leader's word. Any thread may call it. */
  void committed(long index) {
    dueIndex = index - SPARE_ENTRIES;
  }

  /** For one thread, which should ask often. */
  long ms(long appliedIndex, long nowMs) {
    long due = dueIndex;
    if (appliedIndex >= due) {
      timedIndex = 0;
      return 0;
    }
    if (appliedIndex >= timedIndex) {
      lastWaitMs = timedIndex == 0 ? 0 : nowMs - timedSinceMs;
      timedIndex = due;
      timedSinceMs = nowMs;
    }
    return Math.max(lastWaitMs, nowMs - timedSinceMs);
  }
}
