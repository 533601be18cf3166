package latchkey.consensus.health;

import latchkey.wire.Since;

/**
 * How much of the CPU time that a member's main loop wants for its entries it gets. The rest goes
 * to other threads, to pauses or to other guests of its host. Any thread may call it.
 */
public final class LoopShare {
  /**
   * Of about the last second.
   *
   * @param wantedPercent for how much of it an entry was waiting or being applied
   * @param withheldPercent for how much of that the loop had no CPU
   */
  @Since(7)
  public record Reading(int wantedPercent, int withheldPercent) {}

  private static final double MEMORY_NS = 1e9;

  private long endedAtNs;
  private long ranUntilNs;
  private double wantedNs;
  private double ranNs;

  public LoopShare(long nowNs) {
    endedAtNs = nowNs;
  }

  /**
   * The loop has just applied an entry.
   *
   * @param cpuNs all that the loop's thread has had so far
   */
  public synchronized void applied(long handedAtNs, long nowNs, long cpuNs) {
    long waitNs = Math.min(nowNs - handedAtNs, nowNs - endedAtNs);
    double kept = keptAt(nowNs);
    wantedNs = wantedNs * kept + waitNs;
    ranNs = ranNs * kept + Math.min(waitNs, cpuNs - ranUntilNs);
    endedAtNs = nowNs;
    ranUntilNs = cpuNs;
  }

  public synchronized Reading read(long nowNs) {
    return new Reading(
        (int) Math.min(100, 100 * wantedNs * keptAt(nowNs) / MEMORY_NS),
        (int) (100 * (1 - ranNs / Math.max(1, wantedNs))));
  }

  private double keptAt(long nowNs) {
    return Math.exp((endedAtNs - nowNs) / MEMORY_NS);
  }
}
