package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;

/** The west is called lost just after a login on IOS, so its start record goes to the host. */
class UndrainedLoginsTest {
  private final World world = World.threeRegions(1);
  private final Maintenance admin = new Maintenance(world);
  private final Client west = world.region(WEST);

  @Test
  void itWorksAgainAfterTheUndrain() {
    assertThat(commandAfterTheUndrain()).isEqualTo(PERMITTED);
  }

  /** The host may have let a revoked shell onto its port. */
  @Test
  void unlessItsPlainNameWasRetired() {
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);

    assertThat(commandAfterTheUndrain()).isEqualTo(Outcome.NO_LOGIN);
  }

  private Outcome commandAfterTheUndrain() {
    Shell shell = west.connectAs(BACKUP, west.signIn(BACKUP), ROUTER);
    assertThat(west.redeem(shell)).isEqualTo(ACCEPTED);
    assertThat(admin.desk().order(WEST, EAST, true).awaitYes()).isEmpty();
    world.runFor(ofSeconds(2));
    shell.startAt(west.server()).awaitYes();
    admin.move(WEST, WEST);
    return west.run(shell, "show version");
  }
}
