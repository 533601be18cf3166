package latchkey.drill.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import latchkey.drill.workload.RateCurve.Point;
import org.junit.jupiter.api.Test;

class DistributionsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aLogNormalHasItsMedianAndP99() {
    var gaps = new LogNormal(150, 5000);
    double[] draws =
        DoubleStream.generate(() -> gaps.draw(random)).limit(200_000).sorted().toArray();

    assertThat(draws[100_000]).isCloseTo(150, withinPercentage(3));
    assertThat(draws[198_000]).isCloseTo(5000, withinPercentage(5));
  }

  @Test
  void drawsFollowTheWeightsAndSkipZeros() {
    var weights = new Weights(0, 3, 0, 1, 0);
    var counts = new int[5];
    for (int i = 0; i < 40_000; i++) {
      counts[weights.draw(random)]++;
    }

    assertThat(counts[1]).isCloseTo(30_000, withinPercentage(2));
    assertThat(counts[1] + counts[3]).isEqualTo(40_000);
  }

  @Test
  void aCurveIsLinearBetweenPointsAndLevelBeyond() {
    var curve = new RateCurve(List.of(new Point(10, 1), new Point(20, 3), new Point(20, 0.5)));

    assertThat(DoubleStream.of(0, 15, 20, 99).map(curve::at)).containsExactly(1.0, 2.0, 0.5, 0.5);
    assertThat(curve.max()).isEqualTo(3);
  }
}
