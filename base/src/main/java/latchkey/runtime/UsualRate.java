package latchkey.runtime;

import static latchkey.runtime.Capacity.moved;

/**
 * The rate of new work that a process carried before its backlog began. For one thread at a time.
 *
 * <p>A backlog that comes with no great rise in demand is most often a stall, such as a change of
 * leader. The few that start during it say nothing of the {@link Capacity}. So the usual rate still
 * counts as room until the backlog has lasted, and again as soon as it is gone (P12).
 */
final class UsualRate {
  private static final double LEARNT_OVER_MS = 4000;
  private static final double FORGOTTEN_OVER_MS = 60_000;

  /** Up to this confidence in the capacity, a backlog may be a stall. */
  private static final double STALL_CONFIDENCE = 0.25;

  private static final long GONE_AFTER_MS = 300;

  /** Those that were refused come again, to this server and from the others. */
  private static final double MOST_DEMAND_TIMES = 3;

  private double perS;
  private long promptForMs;

  /** Takes a stretch of time, in which work started at this rate. */
  void note(double startedPerS, long forMs, boolean prompt, boolean heldBack) {
    promptForMs = prompt ? promptForMs + forMs : 0;
    boolean isNews = prompt && (!heldBack || startedPerS > perS);
    perS = moved(perS, startedPerS, forMs / (isNews ? LEARNT_OVER_MS : FORGOTTEN_OVER_MS));
  }

  /** The least room that there is taken to be. */
  double roomPerS(double demandPerS, double confidence) {
    boolean mayBeAStall = confidence < STALL_CONFIDENCE || promptForMs >= GONE_AFTER_MS;
    return mayBeAStall && isNear(demandPerS) ? perS : 0;
  }

  boolean isNear(double demandPerS) {
    return demandPerS <= MOST_DEMAND_TIMES * perS;
  }
}
