package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Holder;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * An IOS box sends no exec and no record. Two logins come on one port, the second with the older
 * token, and the first logs out. The shard sees the same whichever of them has the port.
 */
class SilentPortsTest {
  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);

  @Test
  void theFirstsShellEndsIfTheSecondWasALateCopy() {
    Shell second = west.connect(west.signIn(BACKUP), ROUTER, "tty1");

    assertThat(west.run(logInAndOutAround(second), "show version").isYes()).isFalse();
  }

  @Test
  @KnownIssue
  void theSecondsShellGoesOnIfItWasNot() {
    Shell second = west.connect(west.signIn(BACKUP), ROUTER, "tty1");
    logInAndOutAround(second);

    assertThat(west.run(second, "show version")).isEqualTo(PERMITTED);
  }

  private Shell logInAndOutAround(Shell second) {
    var signIn = west.signIn(BACKUP);
    Shell first = west.connect(signIn, ROUTER, "tty1");
    assertThat(west.redeem(first)).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(5));
    assertThat(west.redeem(second)).isEqualTo(ACCEPTED);
    new Holder(west.server(), signIn).logOut();
    world.runFor(ofSeconds(2));
    return first;
  }
}
