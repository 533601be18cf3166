package latchkey.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.EnumMap;
import latchkey.simulation.check.EmergencyCheck.Rule;
import latchkey.simulation.random.EmergencyRun;
import org.junit.jupiter.api.Test;

/** Random runs of emergency access. {@code -Dseeds=N} runs more. */
class EmergencyRunsTest {
  @Test
  void everyRuleIsTestedAndHolds() {
    var tested = new EnumMap<Rule, Long>(Rule.class);

    for (int seed = 1; seed <= Integer.getInteger("seeds", 8); seed++) {
      var run = new EmergencyRun(seed);
      assertThatCode(() -> run.run(tested)).as("seed %d", seed).doesNotThrowAnyException();
    }

    System.out.println(tested);
    assertThat(tested).containsOnlyKeys(Rule.values());
  }
}
