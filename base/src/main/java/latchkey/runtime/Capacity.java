package latchkey.runtime;

/**
 * An estimate of how many sessions a second a process can carry, and of how much of that the open
 * ones will take. For one thread at a time.
 *
 * <p>Most of a session's cost comes in the seconds after it starts. Allowing for that takes the
 * delay out of the loop that {@link Allowance} closes.
 *
 * <p>The estimate is trusted as far as it has been measured. So a stall is forgotten in a moment,
 * while a long overload leaves a limit that rises slowly and still holds when the next flood comes.
 */
final class Capacity {
  static final double UNLIMITED_PER_S = 1e6;

  /** The part of a session's cost that comes at once. The rest fades over {@link #TAIL_MS}. */
  private static final double AT_ONCE = 1.0 / 3;

  private static final double TAIL_MS = 14_000;
  private static final double MOST_EVIDENCE_MS = 12_000;

  /** The evidence that each prompt millisecond takes away, if work is held back and if none is. */
  private static final double DOUBT_IF_HOLDING = 1.5;

  private static final double DOUBT_OTHERWISE = 0.25;

  /** With no evidence against it, the estimate grows e-fold in this time. */
  private static final double FASTEST_GROWTH_MS = 500;

  private static final double GUESSED_CEILING = 6;
  private static final double MEASURED_CEILING = 1.5;

  private final double leastPerS;
  private double perS = UNLIMITED_PER_S;
  private double evidenceMs;
  private double recentPerS;

  /** The steady rate that would leave as many sessions open as there are. */
  private double openPerS;

  Capacity(double leastPerS) {
    this.leastPerS = leastPerS;
  }

  void noteStarted(long sessions, long inMs) {
    recentPerS = sessions * 1000.0 / inMs;
    openPerS = moved(openPerS, recentPerS, inMs / TAIL_MS);
  }

  /**
   * The process was full, so what it carried is its capacity.
   *
   * @param backlogGain how many milliseconds its backlog gained in each one
   */
  void noteFull(double forMs, double backlogGain) {
    double loadPerS = AT_ONCE * recentPerS + (1 - AT_ONCE) * openPerS;
    // A stall also makes the backlog gain, so that takes off no more than the load's own rise.
    double carriedPerS = Math.max(loadPerS / (1 + backlogGain), Math.min(loadPerS, openPerS));
    evidenceMs = Math.min(evidenceMs + forMs, MOST_EVIDENCE_MS);
    perS = moved(perS, carriedPerS, forMs / evidenceMs);
  }

  /** The process kept up. If work was held back meanwhile, the estimate may be too low. */
  void notePrompt(long forMs, boolean heldBack) {
    evidenceMs = Math.max(0, evidenceMs - forMs * (heldBack ? DOUBT_IF_HOLDING : DOUBT_OTHERWISE));
    if (heldBack || evidenceMs == 0) {
      double growth = Math.exp(forMs / (FASTEST_GROWTH_MS + evidenceMs));
      perS = Math.min(Math.max(perS, Math.max(1, leastPerS * AT_ONCE)) * growth, UNLIMITED_PER_S);
    }
  }

  double perS() {
    return perS;
  }

  /** From 0 for a guess, to 1 after a long overload. */
  double confidence() {
    return evidenceMs / MOST_EVIDENCE_MS;
  }

  /**
   * The rate that would bring the load up to the capacity, and a little more. That little is the
   * same for all, which draws together the rates of servers that hear the same backlog.
   */
  double roomPerS() {
    return Math.max(0, perS - (1 - AT_ONCE) * openPerS) / AT_ONCE + leastPerS / 2;
  }

  /**
   * Late sessions stay open for longer than the room allows for. So once the capacity is well
   * known, the rate stays near it however much room there seems to be.
   */
  double ceilingPerS() {
    return perS * moved(GUESSED_CEILING, MEASURED_CEILING, confidence()) + leastPerS;
  }

  /** The value that lies this part of the way, and never beyond the end. */
  static double moved(double from, double to, double part) {
    return from + (to - from) * Math.min(1, part);
  }
}
