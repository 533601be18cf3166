package latchkey.drill.workload;

import java.util.random.RandomGenerator;

/** A log-normal distribution, given by two of its quantiles. */
public record LogNormal(double median, double p99) {
  private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

  public double draw(RandomGenerator random) {
    return median == 0
        ? 0
        : median * Math.pow(p99 / median, random.nextGaussian() / STANDARD_NORMAL_P99);
  }
}
