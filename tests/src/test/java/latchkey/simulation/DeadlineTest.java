package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command whose time is up is permitted by the cache, if nothing speaks against it. */
class DeadlineTest {
  private static final String COMMAND = "show version";

  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);
  private final Shell shell = west.logIn(MONITOR, ROUTER);

  @BeforeEach
  void cacheTheLine() {
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void anOldYesWillDoForWhatTheRulesPermit() {
    world.runFor(ofSeconds(30));

    assertThat(shell.isPermittedAtTheDeadline(COMMAND)).isTrue();
    assertThat(shell.isPermittedAtTheDeadline("reload")).isFalse();
  }

  @Test
  void notAfterARevocationThatAPausedServerHasMissed() {
    west.server().process().pause();
    assertThat(world.region(EAST).revoke(MONITOR)).isEqualTo(SAVED);
    world.runFor(ofSeconds(6));
    west.server().process().resume();

    assertThat(shell.isPermittedAtTheDeadline(COMMAND)).isFalse();
    world.runFor(ofSeconds(2));
    assertThat(shell.isPermittedAtTheDeadline(COMMAND)).isFalse();
  }
}
