package latchkey.server.audit;

import java.util.Arrays;

/**
 * How far apart small groups of records should start. A group costs about the same whatever its
 * size, so hundreds of servers that each send single records can fill their CPUs and their members'
 * disks. Groups that take much longer than the quickest recent one have waited in such a queue, and
 * then the next ones wait to grow. A disk that is steadily slow is no queue, and a sender that is
 * alone has nobody to wait for. For one thread at a time.
 */
final class Spacing {
  static final long LONGEST_MS = 200;

  /** The quickest group, and a second sender, count for this many groups. */
  static final int RECENT_GROUPS = 16;

  /** A quiet machine's groups vary by this much. */
  private static final long NOISE_MS = 3;

  /** No one group counts for more, so that a single stall spaces out few others. */
  private static final long MOST_COUNTED_MS = 24;

  private static final int MS_PER_MS_QUEUED = 20;
  private static final int GROUPS_AVERAGED = 8;

  /**
   * Small groups that followed each other at once would take half a core for a few thousand records
   * a second; see journal/a-short-path-for-records.md.
   */
  private static final long AFTER_SEVERAL_MS = 3;

  /**
   * A crowded server's records come singly and find its caches cold, so that each group costs it
   * and a member over a millisecond; see journal/a-light-servers-cost.md.
   */
  static final long IN_A_CROWD_MS = 50;

  private final long[] recentMs = new long[RECENT_GROUPS];
  private int next;
  private double queuedMs;
  private int groupsAlone = RECENT_GROUPS;
  private boolean isInACrowd;

  Spacing() {
    Arrays.fill(recentMs, Long.MAX_VALUE);
  }

  /** For one of many servers on a machine. It then spaces out even groups that did not queue. */
  void joinACrowd() {
    isInACrowd = true;
  }

  /**
   * Takes how long a group took, and gives the time from its start to that of the next.
   *
   * @param awaited how many requests waited for it
   * @param othersWait whether a request already waits for the next group
   */
  long after(long tookMs, int awaited, boolean othersWait) {
    recentMs[next] = tookMs;
    next = (next + 1) % RECENT_GROUPS;
    long quickestMs = tookMs;
    for (long ms : recentMs) {
      quickestMs = Math.min(quickestMs, ms);
    }
    queuedMs += (Math.min(tookMs - quickestMs, MOST_COUNTED_MS) - queuedMs) / GROUPS_AVERAGED;
    boolean hasCompany = awaited > 1 || (awaited > 0 && othersWait);
    groupsAlone = hasCompany ? 0 : Math.min(groupsAlone + 1, RECENT_GROUPS);
    if (groupsAlone == RECENT_GROUPS) {
      return 0;
    }
    long leastMs = isInACrowd ? IN_A_CROWD_MS : awaited > 1 ? AFTER_SEVERAL_MS : 0;
    return Math.clamp((long) (MS_PER_MS_QUEUED * (queuedMs - NOISE_MS)), leastMs, LONGEST_MS);
  }
}
