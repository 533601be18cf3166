package latchkey.drill.report;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import latchkey.drill.history.Run;
import latchkey.drill.history.Timed;

/** One tally for each second of a run, by the time at which requests were due. */
final class Timeline {
  static final long SECOND_US = 1_000_000;
  private static final int WINDOW_S = 10;

  private final Tally[] seconds;
  private final int firstMeasured;

  Timeline(Run run) {
    seconds = new Tally[(int) Math.ceilDiv(run.durationUs(), SECOND_US)];
    Arrays.setAll(seconds, _ -> new Tally());
    firstMeasured = (int) Math.min(seconds.length, Math.ceilDiv(run.warmupUs(), SECOND_US));
  }

  /** Leaves out preparation and wind-down. */
  void add(Timed attempt, boolean last) {
    long second = Math.floorDiv(attempt.dueUs(), SECOND_US);
    if (0 <= second && second < seconds.length) {
      seconds[(int) second].add(attempt, last);
    }
  }

  double[] each(ToDoubleFunction<Tally> figure) {
    return Arrays.stream(seconds).mapToDouble(figure).toArray();
  }

  /** The whole seconds after the warm-up. */
  IntStream measured() {
    return IntStream.range(firstMeasured, seconds.length);
  }

  Tally sum(IntStream which) {
    var sum = new Tally();
    which.forEach(second -> sum.add(seconds[second]));
    return sum;
  }

  /** The highest p99 of any ten seconds in a row after the warm-up. */
  double worstWindowP99Ms() {
    return measured()
        .filter(start -> start == firstMeasured || start + WINDOW_S <= seconds.length)
        .mapToDouble(
            start ->
                sum(IntStream.range(start, Math.min(seconds.length, start + WINDOW_S)))
                    .fromDue
                    .percentileMs(99))
        .max()
        .orElse(0);
  }
}
