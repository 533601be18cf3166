package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.SECOND;

/** Shares a budget of probes among sessions, so that a flood of marks brings no flood of probes. */
final class Pace {
  private final long shortestRoundUs;
  private final double probesPerSecond;
  private int probesPerRound;

  Pace(long shortestRoundUs, double probesPerSecond) {
    this.shortestRoundUs = shortestRoundUs;
    this.probesPerSecond = probesPerSecond;
  }

  /** Adds a session that probes this many servers in a round. */
  void join(int servers) {
    probesPerRound += servers;
  }

  void leave(int servers) {
    probesPerRound -= servers;
  }

  long roundUs() {
    return Math.max(shortestRoundUs, crowdingUs());
  }

  /** How long one round of every session takes within the budget. */
  long crowdingUs() {
    return (long) (probesPerRound / probesPerSecond * SECOND);
  }
}
