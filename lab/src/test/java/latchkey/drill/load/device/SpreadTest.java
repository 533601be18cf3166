package latchkey.drill.load.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 16, 17, 300, 1000})
  void aRoundProbesEachServerOnceAFewAtATimeAndWithinItsSpan(int servers) {
    var spread = new Spread(servers, 750_000);

    assertThat(IntStream.range(0, spread.bursts()).flatMap(spread::slotsOf))
        .containsExactlyElementsOf(IntStream.range(0, servers).boxed().toList());
    assertThat(IntStream.range(0, spread.bursts()))
        .allSatisfy(burst -> assertThat(spread.slotsOf(burst)).hasSizeBetween(1, 16));
    assertThat(spread.bursts() * spread.gapUs()).isLessThanOrEqualTo(750_000);
  }

  @Test
  void aFewServersAreProbedTogetherAtAnyMomentOfTheSpan() {
    assertThat(new Spread(16, 750_000)).returns(1, Spread::bursts).returns(750_000L, Spread::gapUs);
  }
}
