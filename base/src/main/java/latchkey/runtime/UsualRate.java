package latchkey.runtime;

import static latchkey.runtime.Capacity.moved;

/**
 * The rate of new work that a process carried before its backlog began. For one thread at a time.
 *
 * <p>A backlog that comes with no great rise in demand is most often a fault that passes, such as a change of
 * leader or the loss of a neighbour. What starts during it says little of the {@link Capacity}. So
 * such a demand counts as room until work has been held back for a while, and again as soon as the backlog is gone (P12).
 * See journal/a-neighbours-clients-are-no-flood.md.
 */
final class UsualRate {
  private static final double LEARNT_OVER_MS = 4000;
  private static final double FORGOTTEN_OVER_MS = 60_000;

  /** A backlog that has held work back for longer than this is no passing one. */
  private static final long PASSING_MS = 3000;

  private static final long MOST_HELD_MS = 12_000;

  private static final long GONE_AFTER_MS = 300;

  /** A lost neighbour's clients come here too, and those that were refused come again. */
  private static final double MOST_DEMAND_TIMES = 3;

  private double perS;
  private long promptForMs;

  /** How long a backlog has lately held work back. It fades sooner if a limit proves too low. */
  private double heldMs;

  /** Takes a stretch of time, in which work started at this rate. The backlog was seen for a part of it. */
  void note(double startedPerS, long forMs, long seenMs, boolean prompt, boolean heldBack) {
    promptForMs = prompt ? promptForMs + forMs : 0;
    double gain = !heldBack ? -0.5 : prompt ? -1.5 : 1;
    heldMs = Math.clamp(heldMs + gain * (heldBack ? seenMs : forMs), 0, MOST_HELD_MS);
    boolean isNews = prompt && (!heldBack || startedPerS > perS);
    perS = moved(perS, startedPerS, forMs / (isNews ? LEARNT_OVER_MS : FORGOTTEN_OVER_MS));
  }

  /** The least room that there is taken to be. */
  double roomPerS(double demandPerS) {
    boolean mayPass = heldMs < PASSING_MS || promptForMs >= GONE_AFTER_MS;
    return mayPass && demandPerS <= MOST_DEMAND_TIMES * perS ? Math.max(perS, demandPerS) : 0;
  }
}
