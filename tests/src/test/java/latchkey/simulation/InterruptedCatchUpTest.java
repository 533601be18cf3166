package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;

/** A short cut swallows the pages that a witness has asked another region for. */
class InterruptedCatchUpTest {
  @Test
  void itAsksAgainOnceItIsHeard() {
    var world = World.threeRegions(1);
    Client west = world.region(WEST);
    Shell good = west.logIn(MONITOR, ROUTER);
    Shell revoked = west.logIn(DEPLOY, ROUTER);
    world.cutOff(WEST);
    for (int edit = 0; edit < 39; edit++) {
      ImagesTest.saveABulkyEdit(world, EAST, edit);
    }
    assertThat(world.region(EAST).revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(5));
    world.directory().forEach(Node::kill);
    long index = west.server().view().index();
    world.heal();
    world.runUntil(() -> world.leaderOf(world.witness(WEST)).status().markIndex() > index + 10);

    world.cutOff(WEST);
    world.runFor(ofSeconds(2));
    world.network().loseWhatWaits();
    world.heal();

    for (int second = 0; second < 10; second++) {
      world.runFor(ofSeconds(1));
      assertThat(west.run(good, "show version")).as("second %d", second).isEqualTo(PERMITTED);
    }
    assertThat(west.run(revoked, "show version")).isEqualTo(REVOKED);
  }
}
