package latchkey.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.STALE;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.model.Standing;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;

/** P7. */
class CeilingTest {
  @Test
  void aRegionCutOffForSixHoursServesForFourAndReopensWithEveryMark() {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var kept = west.logIn(alice, ROUTER);
    var revoked = west.logIn(BOB, ROUTER);

    world.cutOff(WEST);
    world.runFor(ofMinutes(1));
    assertThat(world.region(EAST).revoke(BOB)).isEqualTo(SAVED);
    world.runFor(ofHours(4).minusMinutes(1).minusSeconds(5));
    assertThat(west.server().status().standing()).isEqualTo(Standing.CUT);
    assertThat(revoked.run("show version")).isEqualTo(PERMITTED);
    assertThat(west.logIn(BACKUP, SWITCH).run("show version")).isEqualTo(PERMITTED);
    var typedTooLate = west.connect(alice, ROUTER);

    world.runFor(ofSeconds(5));
    assertThat(kept.run("show version")).isEqualTo(STALE);
    assertThat(typedTooLate.redeem()).isEqualTo(STALE);
    assertThat(west.tryMint(alice, ROUTER)).isEqualTo(STALE);
    assertThat(west.trySignIn(BACKUP)).isEqualTo(STALE);
    world.runFor(ofHours(2));
    assertThat(kept.run("show version")).isEqualTo(STALE);

    world.heal();
    world.runUntil(() -> west.server().status().standing().serves());
    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
    assertThat(kept.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aServerThatIsSlowToBuildReopensWithAllThatItMissed(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "20s"));
    var west = world.region(WEST);
    var signIn = west.signIn(BACKUP);
    world.cutOff(WEST);
    world.runFor(ofSeconds(25));
    assertThat(world.region(EAST).revoke(signIn.signIn().subject())).isEqualTo(SAVED);
    long savedIndex = world.region(EAST).server().view().index();
    west.server().machine().setSlowBuilds(Machine.HUNG);

    world.heal();
    world.runUntil(() -> west.server().status().standing().serves());

    assertThat(west.server().enforcedIndex()).isGreaterThanOrEqualTo(savedIndex);
    assertThat(west.tryMint(signIn, ROUTER).isYes()).isFalse();
  }

  @InWorlds
  void theStartOfACutStallsNobody(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);

    world.cutOff(WEST);

    for (int login = 0; login < 200; login++) {
      long beganMs = world.scheduler().nowMs();
      assertThat(west.logIn(BACKUP, ROUTER).run("show version")).isEqualTo(PERMITTED);
      assertThat(world.scheduler().nowMs() - beganMs).isLessThan(100);
      world.runFor(ofMillis(20));
    }
  }

  @InWorlds
  void anElectionInACutRegionNeverMakesItLookCurrent(long seed) {
    var world = World.threeRegions(seed);
    world.cutOff(WEST);
    world.runFor(ofSeconds(20));

    world.leaderOf(world.witness(WEST)).kill();

    for (int look = 0; look < 100; look++) {
      world.runFor(ofMillis(50));
      assertThat(world.region(WEST).server().status().standing()).isEqualTo(Standing.CUT);
    }
  }

  @InWorlds
  void aServerThatStartsPastTheCeilingOpensAtOnceToRefuse(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "60s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);
    world.cutOff(WEST);
    world.runFor(ofSeconds(70));

    world.servers(WEST).forEach(Node::kill);
    world.servers(WEST).forEach(Node::start);
    world.runFor(ofSeconds(2));

    assertThat(world.servers(WEST)).allMatch(server -> server.isReady());
    assertThat(shell.run("show version")).isEqualTo(STALE);
  }

  @InWorlds
  void restartingTheWholeRegionDoesNotRenewTheCeiling(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "60s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);
    world.cutOff(WEST);
    world.runFor(ofSeconds(20));

    world.nodes(WEST).forEach(Node::kill);
    world.runFor(ofSeconds(20));
    world.nodes(WEST).forEach(Node::start);

    world.runFor(ofSeconds(15));
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofSeconds(5));
    assertThat(shell.run("show version")).isEqualTo(STALE);
  }

  @InWorlds
  void onlyServersAndMembersTogetherCanRaiseTheCeiling(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "20s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);
    world.cutOff(WEST);
    world.runFor(ofSeconds(25));

    restartWithAHigherCeiling(world.servers(WEST), world);
    assertThat(shell.run("show version")).isEqualTo(STALE);

    restartWithAHigherCeiling(world.witness(WEST), world);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
  }

  private static void restartWithAHigherCeiling(List<? extends Node> nodes, World world) {
    for (Node node : nodes) {
      node.set(Map.of("staleness_ceiling", "8h"));
      node.restart();
      world.runFor(ofSeconds(10));
    }
  }

  @InWorlds
  void hearingFromTheOthersWithoutBeingHeardRenewsNothing(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "20s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);

    WEST.others().forEach(other -> world.network().cut(WEST.number(), other.number()));
    world.runFor(ofSeconds(21));

    assertThat(shell.run("show version")).isEqualTo(STALE);
  }
}
