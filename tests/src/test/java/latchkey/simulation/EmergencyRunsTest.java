package latchkey.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import latchkey.simulation.check.EmergencyCheck;
import latchkey.simulation.check.RuleTally;
import latchkey.simulation.check.ServiceCheck;
import latchkey.simulation.random.EmergencyRun;
import org.junit.jupiter.api.Test;

/** Random runs of emergency access and of a service's passwords. {@code -Dseeds=N} runs more. */
class EmergencyRunsTest {
  @Test
  void everyRuleIsTestedAndHolds() {
    var tally = new RuleTally();

    for (int seed = 1; seed <= Integer.getInteger("seeds", 8); seed++) {
      var run = new EmergencyRun(seed);
      assertThatCode(() -> run.run(tally)).as("seed %d", seed).doesNotThrowAnyException();
    }

    System.out.println(tally.tested);
    assertThat(tally.tested)
        .containsKeys(EmergencyCheck.Rule.values())
        .containsKeys(ServiceCheck.Rule.values());
  }
}
