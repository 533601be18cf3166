package latchkey.drill.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.IntStream;

/** A chart's scale from its lowest tick to its highest. */
record Axis(double[] ticks, boolean logarithmic) {

  /** From zero to at least {@code max}, in at most {@code steps} round steps. */
  static Axis linear(double max, int steps) {
    double least = Math.max(1, max / steps);
    double magnitude = Math.pow(10, Math.floor(Math.log10(least)));
    double step =
        IntStream.of(1, 2, 5, 10)
            .mapToDouble(factor -> factor * magnitude)
            .filter(round -> round >= least)
            .findFirst()
            .orElse(least);
    return new Axis(
        IntStream.rangeClosed(0, (int) Math.max(1, Math.ceil(max / step)))
            .mapToDouble(i -> i * step)
            .toArray(),
        false);
  }

  /** Whole powers of ten around these positive values. */
  static Axis logarithmic(double min, double max) {
    int lowest = (int) Math.floor(Math.log10(min));
    int highest = Math.max(lowest + 1, (int) Math.ceil(Math.log10(max)));
    return new Axis(
        IntStream.rangeClosed(lowest, highest).mapToDouble(power -> Math.pow(10, power)).toArray(),
        true);
  }

  /** Where the value lies, from 0 at the lowest tick to 1 at the highest. */
  double fraction(double value) {
    double top = ticks[ticks.length - 1];
    return logarithmic ? Math.log(value / ticks[0]) / Math.log(top / ticks[0]) : value / top;
  }

  static String label(double tick) {
    return new BigDecimal(tick, new MathContext(6)).stripTrailingZeros().toPlainString();
  }
}
