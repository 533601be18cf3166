package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Settings;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the first level no server speaks on the audit lane, so only its polls show that it exists. */
class UncopiedServersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void aWitnessNotesTheServersThatRunAtTheFirstLevelAndNoOthers(int level) {
    var world = new World(new Scheduler(1), Settings.parse(Map.of()), new Tally());
    world.foundAt(level);
    world.boot();
    world.runFor(ofSeconds(10));

    assertThat(world.witness(WEST).stream().flatMap(it -> it.uncopiedServers().stream()).distinct())
        .hasSize(level == 1 ? world.servers(WEST).size() : 0);
  }
}
