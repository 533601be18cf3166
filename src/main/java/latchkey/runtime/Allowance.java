package latchkey.runtime;

import java.util.function.LongSupplier;

/**
 * The rate at which new work may start. While older work is late it is a share of the recent rate,
 * the smaller the later. While that is prompt it grows, until it limits nothing. For one thread at
 * a time.
 */
final class Allowance {
  /** From here on the rate may rise only a little above the usual one. */
  private static final long LATE_MS = 100;

  /** From here on it falls below the usual one. A busy machine that keeps up stays under this. */
  private static final long OVERLOADED_MS = 250;

  /** From here on only the least rate is allowed. */
  private static final long VERY_LATE_MS = 550;

  private static final long STEP_MS = 100;
  private static final double GROWTH_PER_STEP = 1.2;
  private static final double WARY_GROWTH_PER_STEP = 1.1;
  private static final long RELAPSE_MS = 30_000;
  private static final double FIRST_HEADROOM = 1.5;
  private static final double HEADROOM_DOUBLES_MS = 2000;
  private static final double UNLIMITED_PER_S = 1e6;
  private static final double USUAL_OVER_MS = 4000;
  private static final double BURST_S = 0.05;

  private final LongSupplier backlogMs;
  private final double leastPerS;
  private double perS = UNLIMITED_PER_S;
  private double usualPerS;
  private double credit;
  private long creditedAtMs;
  private long steppedAtMs;
  private long lastBacklogMs;
  private long taken;
  private long veryLateAtMs = Long.MIN_VALUE / 2;
  private boolean clearedSince = true;
  private boolean relapsed;

  Allowance(LongSupplier backlogMs, double leastPerS, long nowMs) {
    this.backlogMs = backlogMs;
    this.leastPerS = leastPerS;
    creditedAtMs = nowMs;
    steppedAtMs = nowMs - STEP_MS;
  }

  /** Whether one more may start now. If so, it is counted. */
  boolean take(long nowMs) {
    if (nowMs - steppedAtMs >= STEP_MS) {
      step(nowMs);
    }
    if (isLimiting()) {
      credit = Math.min(credit + perS * (nowMs - creditedAtMs) / 1000, 1 + perS * BURST_S);
      creditedAtMs = nowMs;
      if (credit < 1) {
        return false;
      }
      credit--;
    }
    taken++;
    return true;
  }

  /** Grows from this rate, unless older work is late. */
  void startAt(double firstPerS, long nowMs) {
    perS = firstPerS;
    steppedAtMs = nowMs;
    lastBacklogMs = 0;
    veryLateAtMs = Long.MIN_VALUE / 2;
    clearedSince = true;
    relapsed = false;
    taken = 0;
  }

  boolean isLimiting() {
    return perS < UNLIMITED_PER_S;
  }

  /** As of the last step. */
  long backlogMs() {
    return lastBacklogMs;
  }

  /**
   * A session's commands come seconds after its mint. So a fast rise can let in far too much before
   * a backlog shows. Once that has happened, the next rise is slow.
   */
  private double ceilingPerS(long nowMs) {
    double headroom = FIRST_HEADROOM * Math.pow(2, (nowMs - veryLateAtMs) / HEADROOM_DOUBLES_MS);
    return relapsed ? headroom * Math.max(usualPerS, Math.max(leastPerS, 1)) : UNLIMITED_PER_S;
  }

  private void noteRelapse(long lateMs, long nowMs) {
    if (lateMs >= VERY_LATE_MS) {
      relapsed = clearedSince ? nowMs - veryLateAtMs < RELAPSE_MS : relapsed;
      clearedSince = false;
      veryLateAtMs = nowMs;
    }
    clearedSince |= lateMs < LATE_MS;
  }

  private void step(long nowMs) {
    long elapsedMs = nowMs - steppedAtMs;
    double recentPerS = taken * 1000.0 / elapsedMs;
    usualPerS += (recentPerS - usualPerS) * Math.min(1, elapsedMs / USUAL_OVER_MS);
    long lateMs = backlogMs.getAsLong();
    if (lateMs >= LATE_MS) {
      double share = Math.max(0, VERY_LATE_MS - lateMs) / (double) (VERY_LATE_MS - OVERLOADED_MS);
      perS = Math.max(leastPerS, share * Math.max(usualPerS, Math.min(perS, recentPerS) / 2));
    } else {
      double growth = lateMs < Backlog.PROMPT_MS ? GROWTH_PER_STEP : WARY_GROWTH_PER_STEP;
      perS = Math.max(perS, usualPerS) * Math.pow(growth, (double) elapsedMs / STEP_MS);
      perS = Math.min(perS, Math.min(ceilingPerS(nowMs), UNLIMITED_PER_S));
    }
    noteRelapse(lateMs, nowMs);
    lastBacklogMs = lateMs;
    steppedAtMs = nowMs;
    taken = 0;
  }
}
