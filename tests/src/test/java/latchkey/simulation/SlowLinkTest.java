package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.model.Standing;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Behind slow links, a region's state says what works there. */
class SlowLinkTest {
  @ParameterizedTest
  @CsvSource({"400, CURRENT", "850, CURRENT", "1000, CUT", "1300, CUT", "1480, CUT", "2000, CUT"})
  void aRegionIsCurrentOnlyIfItCanRevokeAndServesEitherWay(long roundTripMs, Standing state) {
    var world = World.threeRegions(1);
    Client west = world.region(WEST);
    Shell shell = west.logIn(BACKUP, ROUTER);
    long extraMs = (roundTripMs - world.network().wanRoundTripMs()) / 2;
    for (Region far : WEST.others()) {
      world.network().setExtraDelay(WEST.number(), far.number(), extraMs);
      world.network().setExtraDelay(far.number(), WEST.number(), extraMs);
    }
    west.server().restart();
    world.runFor(ofSeconds(20));

    for (int i = 0; i < 50; i++) {
      assertThat(west.server().broker().status().standing()).isEqualTo(state);
      assertThat(shell.run("show version")).isEqualTo(PERMITTED);
      world.scheduler().runFor(70);
    }
    assertThat(world.region(state == Standing.CURRENT ? WEST : EAST).revoke(BACKUP))
        .isEqualTo(SAVED);
    world.runFor(ofSeconds(10));
    assertThat(shell.run("show version")).isEqualTo(REVOKED);
  }
}
