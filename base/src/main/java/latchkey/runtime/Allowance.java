package latchkey.runtime;

import static latchkey.runtime.Capacity.UNLIMITED_PER_S;
import static latchkey.runtime.Capacity.moved;

import java.util.function.LongSupplier;

/**
 * The rate at which new work may start. It is a share of the room that the {@link Capacity} leaves,
 * the smaller the later older work is. For one thread at a time.
 *
 * <p>journal/holding-back-new-work.md compares this law with others.
 */
final class Allowance {
  /** Limits begin here, and hold the backlog here. A busy machine that keeps up stays under it. */
  private static final long OVERLOADED_MS = 250;

  /** A long flood is held here instead, since a longer queue would only slow the recovery. */
  private static final long FLOODED_MS = 150;

  /** Once limits have begun, the process counts as full down to here. */
  private static final long FULL_MS = 100;

  /** From here on only the least rate is allowed. */
  private static final long VERY_LATE_MS = 550;

  /**
   * While the demand fits the capacity, a backlog is likely to pass, and may be this many times as
   * long. At one and a half times the capacity it may not.
   */
  private static final double LENIENCE = 1.6;

  /** A backlog that new work cannot correct is often a stall, and says less of the capacity. */
  private static final double WEIGHT_IF_VERY_LATE = 0.3;

  /** Half of the 2 s that a command is promised. */
  private static final long NO_BORROWING_MS = 1000;

  /** The first estimates of the capacity are low by about this much. */
  private static final double BORROWERS_TIMES_CAPACITY = 1.5;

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
  private Takeover takeover = new Takeover();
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

  Allowance(LongSupplier backlogMs, double leastPerS, long nowMs) {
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

  /**
   * Lets one more start on credit that is yet to come, if demand of this rate would fit and older
   * work is not too late. If so, it is counted.
   */
  boolean borrow(double forDemandPerS, long nowMs) {
    if (take(nowMs)) {
      return true;
    }
    if (lastBacklogMs >= NO_BORROWING_MS
        || forDemandPerS > BORROWERS_TIMES_CAPACITY * capacity.perS()) {
      return false;
    }
    credit = Math.max(credit - 1, -perS);
    taken++;
    return true;
  }

  /** Grows from this rate, unless older work is late. */
  void startAt(double firstPerS, long nowMs) {
    perS = firstPerS;
    takeover = new Takeover();
    capacity.guess(firstPerS / 2); // With no backlog, the share is about two.
    steppedAtMs = nowMs;
    lastBacklogMs = 0;
    taken = 0;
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
    double usualPerS =
        Math.max(usual.roomPerS(demandPerS, capacity.confidence()), takeover.roomPerS(demandPerS));
    double share = share(Math.max(capacity.perS(), usualPerS));
    double measuredPerS = Math.min(share * capacity.roomPerS(), capacity.ceilingPerS());
    perS = Math.max(leastPerS, Math.max(measuredPerS, share * usualPerS));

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
    takeover.note(taken, heldBack ? seenMs : elapsedMs, prompt, heldBack);
    if (prompt) {
      capacity.notePrompt(heldBack ? seenMs : elapsedMs, heldBack);
      return;
    }
    boolean mayBeAStall = lastBacklogMs >= VERY_LATE_MS && !isRelapse(steppedAtMs + elapsedMs);
    capacity.noteFull(
        seenMs * (mayBeAStall ? WEIGHT_IF_VERY_LATE : 1),
        Math.max(0, lastBacklogMs - earlierBacklogMs) / TREND_OVER_MS);
  }

  /** Notes that the backlog is very late now, and says whether an earlier one has just been. */
  private boolean isRelapse(long nowMs) {
    long gapMs = nowMs - veryLateAtMs;
    relapsed = gapMs < SAME_BACKLOG_MS ? relapsed : gapMs < RELAPSE_WITHIN_MS;
    veryLateAtMs = nowMs;
    return relapsed;
  }

  /** More than the whole while the backlog is shorter than wanted, and then less. */
  private double share(double fitsPerS) {
    double wantedMs = moved(OVERLOADED_MS, FLOODED_MS, flood());
    double surplus = Math.clamp(2 * (demandPerS / (1 + fitsPerS) - 1), 0, 1);
    double fallMs = Math.max(0, earlierBacklogMs - lastBacklogMs) * FORESIGHT_MS / TREND_OVER_MS;
    double lateMs = Math.max(0, lastBacklogMs - fallMs) / moved(LENIENCE, 1, surplus);
    return Math.max(0, VERY_LATE_MS - lateMs) / (VERY_LATE_MS - wantedMs);
  }

  /** From 0 to 1, by the surplus of demand and by how sure that is. */
  private double flood() {
    double surplus = demandPerS / (1 + FLOOD_TIMES_CAPACITY * capacity.perS()) - 1;
    return Math.clamp(surplus, 0, 1) * capacity.confidence();
  }
}
