package latchkey.drill.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A random choice among positions, each as likely as its weight. */
public final class Weights {
  private final double[] cumulative;

  public Weights(double... weights) {
    cumulative = weights.clone();
    for (int i = 1; i < cumulative.length; i++) {
      cumulative[i] += cumulative[i - 1];
    }
  }

  /** Shares that add up to 1, the n-th in proportion to 1 / n^exponent. */
  public static double[] zipf(int count, double exponent) {
    double[] raw =
        IntStream.rangeClosed(1, count).mapToDouble(n -> Math.pow(n, -exponent)).toArray();
    double sum = Arrays.stream(raw).sum();
    return Arrays.stream(raw).map(weight -> weight / sum).toArray();
  }

  public double total() {
    return cumulative.length == 0 ? 0 : cumulative[cumulative.length - 1];
  }

  /** Never gives a position of weight 0. The total must be above 0. */
  public int draw(RandomGenerator random) {
    double target = random.nextDouble(total());
    int low = 0;
    int high = cumulative.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulative[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
