package latchkey.runtime;

import static latchkey.runtime.Capacity.UNLIMITED_PER_S;
import static latchkey.runtime.Capacity.moved;

import java.util.function.LongSupplier;

/**
 * The rate at which new work may start. Within the {@link Leeway} it is all that is asked for.
 * Beyond, it is a share of the room that the {@link Capacity} leaves, the smaller the later older
 * work is. For one thread at a time.
 *
 * <p>journal/holding-back-new-work.md compares this law with others.
 */
final class Allowance {
  /** The capacity is measured from here on, and limits hold the backlog here. */
  private static final long OVERLOADED_MS = 250;

  /** A long flood is held here instead, since a longer queue would only slow the recovery. */
  private static final long FLOODED_MS = 150;

  /** Once limits have begun, the process counts as full down to here. */
  private static final long FULL_MS = 100;

  /** From here on only the least rate is allowed. */
  private static final long VERY_LATE_MS = 550;

  /** Within the leeway, those that have waited are let in over a while and not in one burst. */
  private static final double LEEWAY_TIMES_DEMAND = 1.5;

  /**
   * The leeway is not for a flood. A new server's first estimate is a third of what it admits,
   * since it knows nothing of the shells that are open already.
   */
  private static final double LEEWAY_TIMES_CAPACITY = 3;

  /** A backlog that new work cannot correct is often a stall, and says less of the capacity. */
  private static final double WEIGHT_IF_VERY_LATE = 0.3;

  /** One that comes back as soon as the rate has risen is no stall. */
  private static final long RELAPSE_WITHIN_MS = 5000;

  private static final long SAME_BACKLOG_MS = 1000;

  /**
   * A flood begins at this many times the capacity, retries included, and is whole at twice that.
   */
  private static final double FLOOD_TIMES_CAPACITY = 2;

  /**
   * A falling backlog counts as what it will be after this long, since new work takes as long to
   * add to it.
   */
  private static final double FORESIGHT_MS = 600;

  private static final double TREND_OVER_MS = 300;
  private static final double DEMAND_OVER_MS = 500;
  private static final long STEP_MS = 100;
  private static final long LONGEST_SEEN_MS = 3 * STEP_MS;
  private static final double BURST_S = 0.05;

  private final LongSupplier backlogMs;
  private final double leastPerS;
  private final Capacity capacity;
  private final UsualRate usual = new UsualRate();
  private final Leeway leeway;
  private double perS = UNLIMITED_PER_S;
  private double demandPerS;
  private double credit;
  private long creditedAtMs;
  private long steppedAtMs;
  private long lastBacklogMs;
  private double earlierBacklogMs;
  private long veryLateAtMs = Long.MIN_VALUE / 2;
  private boolean relapsed;

  /** These three are since the last step. */
  private long offered;

  private long taken;
  private boolean heldBack;

  Allowance(LongSupplier backlogMs, Leeway leeway, double leastPerS, long nowMs) {
    this.leeway = leeway;
    this.backlogMs = backlogMs;
    this.leastPerS = leastPerS;
    capacity = new Capacity(leastPerS);
    creditedAtMs = nowMs;
    steppedAtMs = nowMs - STEP_MS;
  }

  /** Counts one more that wants to start. */
  void offer() {
    offered++;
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
        heldBack = true;
        return false;
      }
      credit--;
    }
    taken++;
    return true;
  }

  boolean isLimiting() {
    return perS < UNLIMITED_PER_S;
  }

  /** Whether the rate is limited, and yet no lower than what is asked for. */
  boolean meetsTheDemand() {
    return isLimiting() && demandPerS <= perS;
  }

  /** Whether far more is asked for than a well measured capacity allows. */
  boolean isFlooded() {
    return flood() > 0.5;
  }

  double demandPerS() {
    return demandPerS;
  }

  double perS() {
    return perS;
  }

  /** As of the last step. */
  long backlogMs() {
    return lastBacklogMs;
  }

  private void step(long nowMs) {
    long elapsedMs = nowMs - steppedAtMs;
    demandPerS = moved(demandPerS, offered * 1000.0 / elapsedMs, elapsedMs / DEMAND_OVER_MS);
    earlierBacklogMs = moved(earlierBacklogMs, (double) lastBacklogMs, elapsedMs / TREND_OVER_MS);
    lastBacklogMs = backlogMs.getAsLong();
    estimate(elapsedMs);
    leeway.step(elapsedMs);
    double share = share();
    double measuredPerS = Math.min(share * capacity.roomPerS(), capacity.ceilingPerS());
    double usualPerS = share * usual.roomPerS(demandPerS, capacity.confidence());
    perS = Math.max(Math.max(leastPerS, leewayPerS()), Math.max(measuredPerS, usualPerS));

    steppedAtMs = nowMs;
    offered = 0;
    taken = 0;
    heldBack = false;
  }

  private void estimate(long elapsedMs) {
    capacity.noteStarted(taken, elapsedMs);
    // Nobody saw the backlog between the steps. A gap while work waited was this process's pause.
    long seenMs = Math.min(elapsedMs, LONGEST_SEEN_MS);
    boolean prompt = lastBacklogMs < (capacity.confidence() > 0 ? FULL_MS : OVERLOADED_MS);
    usual.note(taken * 1000.0 / elapsedMs, elapsedMs, prompt, heldBack);
    if (prompt) {
      capacity.notePrompt(heldBack ? seenMs : elapsedMs, heldBack);
      return;
    }
    boolean mayBeAStall = lastBacklogMs >= VERY_LATE_MS && !isRelapse(steppedAtMs + elapsedMs);
    capacity.noteFull(seenMs * (mayBeAStall ? WEIGHT_IF_VERY_LATE : 1), backlogGain());
  }

  private double backlogGain() {
    return Math.max(0, lastBacklogMs - earlierBacklogMs) / TREND_OVER_MS;
  }

  private double leewayPerS() {
    return leeway.covers(lastBacklogMs, backlogGain(), demandPerS, usual.isNear(demandPerS))
        ? Math.min(LEEWAY_TIMES_DEMAND * demandPerS, LEEWAY_TIMES_CAPACITY * capacity.perS())
        : 0;
  }

  /** Notes that the backlog is very late now, and says whether an earlier one has just been. */
  private boolean isRelapse(long nowMs) {
    long gapMs = nowMs - veryLateAtMs;
    relapsed = gapMs < SAME_BACKLOG_MS ? relapsed : gapMs < RELAPSE_WITHIN_MS;
    veryLateAtMs = nowMs;
    return relapsed;
  }

  /** More than the whole while the backlog is shorter than wanted, and then less. */
  private double share() {
    double wantedMs = moved(OVERLOADED_MS, FLOODED_MS, flood());
    double fallMs = Math.max(0, earlierBacklogMs - lastBacklogMs) * FORESIGHT_MS / TREND_OVER_MS;
    double lateMs = Math.max(0, lastBacklogMs - fallMs);
    return Math.max(0, VERY_LATE_MS - lateMs) / (VERY_LATE_MS - wantedMs);
  }

  /** From 0 to 1, by the surplus of demand and by how sure that is. */
  private double flood() {
    double surplus = demandPerS / (1 + FLOOD_TIMES_CAPACITY * capacity.perS()) - 1;
    return Math.clamp(surplus, 0, 1) * capacity.confidence();
  }
}
