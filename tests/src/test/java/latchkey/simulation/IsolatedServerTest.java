package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.NO_ANSWER;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One server reaches nobody but its devices, and its neighbour is well. */
class IsolatedServerTest {
  private static final String COMMAND = "show version";

  private final World world = World.threeRegions(1);
  private final Client isolated = world.server(WEST, 0);
  private final Client neighbour = world.server(WEST, 1);
  private final Shell shell = isolated.logIn(BACKUP, ROUTER);

  @BeforeEach
  void isolate() {
    isolated.server().machine().isolate(_ -> true, true, true);
    world.runFor(ofSeconds(3));
    assertThat(neighbour.run(shell, COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void itRefusesAShellThatWasRevokedMeanwhile() {
    assertThat(neighbour.revoke(shell)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(isolated.run(shell, COMMAND)).isEqualTo(NO_LEASE);
  }

  /** Its refusal reaches the device as FAIL, so the neighbour is never asked. */
  @KnownIssue
  @Test
  void aGoodShellIsServedOrLeftToTheNeighbour() {
    assertThat(isolated.run(shell, COMMAND)).isIn(PERMITTED, NO_ANSWER);
  }
}
