package latchkey.drill.load.net;

import latchkey.drill.history.Lateness;

/** How late timers ran, to 10 microseconds. Quantiles above a second read as a second. */
final class Delays {
  private static final int STEP_US = 10;

  private final long[] counts = new long[100_000];
  private long total;
  private long maxUs;

  void add(long delayUs) {
    counts[(int) Math.min(delayUs / STEP_US, counts.length - 1)]++;
    total++;
    maxUs = Math.max(maxUs, delayUs);
  }

  Lateness summary() {
    return new Lateness(total, quantileUs(0.5), quantileUs(0.99), (int) maxUs);
  }

  private int quantileUs(double quantile) {
    int steps = 0;
    for (long seen = 0; seen < quantile * total; steps++) {
      seen += counts[steps];
    }
    return steps * STEP_US;
  }
}
