package latchkey.consensus.health;

import java.util.ArrayDeque;
import java.util.Deque;
import latchkey.runtime.Slowest;

/**
 * A member's recent syncs, and the times at which its process could not run. Any thread may call.
 * Times are on the process's monotonic clock.
 */
final class Vitals {
  /** How often {@link #pulse} is due. */
  static final long PULSE_MS = 20;

  /** A shorter gap between two pulses may be no more than a garbage collection. */
  private static final long STALL_MS = 50;

  /** This many syncs in a row must be slow for the disk to count as slow. */
  private static final int SYNCS_IN_A_RUN = 4;

  private record Span(long fromMs, long toMs) {
    long msSince(long sinceMs) {
      return Math.max(0, toMs - Math.max(fromMs, sinceMs));
    }
  }

  private final long memoryMs;
  private final Deque<Span> stalls = new ArrayDeque<>();

  private final Slowest syncs;

  private final long[] lastSyncsMs = new long[SYNCS_IN_A_RUN];
  private int nextSync;
  private boolean syncing;
  private long syncBeganAtMs;
  private long pulseAtMs;

  /** No question may reach back further than {@code memoryMs}. */
  Vitals(long nowMs, long memoryMs) {
    this.memoryMs = memoryMs;
    syncs = new Slowest(memoryMs);
    pulseAtMs = nowMs;
  }

  /** The log is written by one thread, so syncs do not overlap. */
  synchronized void syncBegan(long nowMs) {
    syncing = true;
    syncBeganAtMs = nowMs;
  }

  synchronized void syncEnded(long nowMs) {
    syncing = false;
    lastSyncsMs[nextSync] = nowMs - syncBeganAtMs;
    nextSync = (nextSync + 1) % SYNCS_IN_A_RUN;
    syncs.add(syncBeganAtMs, nowMs);
  }

  /** Comes from a thread that has nothing else to do, so a late one means that none could run. */
  synchronized void pulse(long nowMs) {
    if (nowMs - pulseAtMs >= STALL_MS) {
      stalls.add(new Span(pulseAtMs, nowMs));
    }
    pulseAtMs = nowMs;
    while (!stalls.isEmpty() && stalls.getFirst().toMs() < nowMs - memoryMs) {
      stalls.removeFirst();
    }
  }

  /** How long the present sync has taken, or 0 if there is none. */
  synchronized long pendingSyncMs(long nowMs) {
    return syncing ? nowMs - syncBeganAtMs : 0;
  }

  /** The time that each of the last few syncs took at least. */
  synchronized long usualSyncMs() {
    long leastMs = Long.MAX_VALUE;
    for (long syncMs : lastSyncsMs) {
      leastMs = Math.min(leastMs, syncMs);
    }
    return leastMs;
  }

  /** Of the present sync, and those that ended within the window. */
  synchronized long longestSyncMs(long nowMs, long windowMs) {
    return Math.max(syncs.msSince(nowMs - windowMs), pendingSyncMs(nowMs));
  }

  /**
   * How much of the window the process could not run. One stall counts for at most a third of it,
   * since a single pause says nothing of what comes next.
   */
  synchronized int stalledPercent(long nowMs, long windowMs) {
    long mostMs = windowMs / 3;
    long stalledMs = nowMs - pulseAtMs >= STALL_MS ? Math.min(mostMs, nowMs - pulseAtMs) : 0;
    for (Span stall : stalls) {
      stalledMs += Math.min(mostMs, stall.msSince(nowMs - windowMs));
    }
    return (int) (100 * stalledMs / windowMs);
  }
}
