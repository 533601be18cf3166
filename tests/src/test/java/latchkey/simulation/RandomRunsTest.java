package latchkey.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.random.RandomRun;
import latchkey.simulation.random.Seeds;
import org.junit.jupiter.api.Test;

/** A quick sample of the random runs. {@code scripts/simulate.sh} runs any number of them. */
class RandomRunsTest {
  @Test
  void everyInvariantIsTestedAndHolds() {
    Seeds seeds = Seeds.run(1, 222, 4);

    assertThat(seeds.failures()).isEmpty();

    assertThat(Invariant.values())
        .allSatisfy(invariant -> assertThat(seeds.tally().tested(invariant)).isPositive());
  }

  @Test
  void soItDoesInRunsThatAllMoveDevices() {
    assertThat(Seeds.run(RandomRun.Mode.MOVING, 1, 24, 4).failures()).isEmpty();
  }

  @Test
  void soItDoesInRunsThatAllAddShards() {
    assertThat(Seeds.run(RandomRun.Mode.GROWING, 1, 8, 4).failures()).isEmpty();
  }

  @Test
  void soItDoesInRunsThatAllDrainRegions() {
    assertThat(Seeds.run(RandomRun.Mode.DRAINING, 1, 16, 4).failures()).isEmpty();
  }

  @InWorlds
  void aSeedReplaysExactly(long seed) {
    RandomRun first = new RandomRun(seed).run();
    RandomRun other = new RandomRun(-seed).run();
    RandomRun again = new RandomRun(seed).run();

    assertThat(again.story()).isEqualTo(first.story());
    assertThat(again.fingerprint())
        .isEqualTo(first.fingerprint())
        .isNotEqualTo(other.fingerprint());
  }

  /** In these runs two devices swap addresses while a revoked shell is open on one of them. */
  @Test
  void aSwapOfAddressesRevivesNoShell() {
    for (long seed : new long[] {738293199, 738296503, 738297217}) {
      assertThat(Seeds.run(seed, 1, 1).failures()).isEmpty();
    }
  }
}
