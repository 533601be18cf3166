package latchkey.server.audit;

/**
 * How far apart small groups of records should start. A group costs about the same whatever its
 * size, so hundreds of servers that each send single records can fill their CPUs and their members'
 * disks. Groups that keep taking longer than they can have waited in such a queue, and then the
 * next ones wait to grow. For one thread at a time.
 */
final class Spacing {
  static final long LONGEST_MS = 200;

  /** A quiet machine's groups vary by this much. */
  private static final long NOISE_MS = 3;

  /** No one group counts for more, so that a single stall spaces out few others. */
  private static final long MOST_COUNTED_MS = 24;

  private static final int MS_PER_MS_QUEUED = 20;
  private static final int GROUPS_REMEMBERED = 8;

  /**
   * Small groups that followed each other at once would take half a core for a few thousand records
   * a second; see journal/a-short-path-for-records.md. A lone sender has nobody to wait for.
   */
  private static final long AFTER_SEVERAL_MS = 3;

  private long quickestMs = Long.MAX_VALUE;
  private double queuedMs;

  /** Takes how long a group took, and gives the time from its start to that of the next. */
  long after(long tookMs, int waiters) {
    quickestMs = Math.min(quickestMs, tookMs);
    queuedMs += (Math.min(tookMs - quickestMs, MOST_COUNTED_MS) - queuedMs) / GROUPS_REMEMBERED;
    long leastMs = waiters > 1 ? AFTER_SEVERAL_MS : 0;
    return Math.clamp((long) (MS_PER_MS_QUEUED * (queuedMs - NOISE_MS)), leastMs, LONGEST_MS);
  }
}
