package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.model.Standing;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 where a lease is about to end, or has been outlived unnoticed. */
class LeaseEndsTest {
  private static final String COMMAND = "show version";

  private World world;
  private Server server;
  private Shell shell;

  @InWorlds
  void marksThatWereSavedWhileAllMembersStoodStillHoldInTheCutThatFollows(long seed) {
    logIn(seed);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.nodes(WEST).stream().filter(Member.class::isInstance).forEach(it -> it.process().pause());

    revokeAndCut();

    assertOnlyTheGoodShellRuns(good);
  }

  @InWorlds
  void aServerThatIsIsolatedAsItsRegionHealsStopsWithinTwoSeconds(long seed) {
    logIn(seed);
    cutOff();

    server.machine().isolate(_ -> true, true, true);
    WEST.others()
        .forEach(
            far -> {
              world.network().mend(far.number(), WEST.number());
              world.network().mend(WEST.number(), far.number());
            });
    assertThat(world.region(EAST).revoke(shell)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(shell.run(COMMAND)).isEqualTo(NO_LEASE);
  }

  @InWorlds
  void anElectionInACutEndsNoLease(long seed) {
    logIn(seed);
    cutOff();

    world.leaderOf(world.witness(WEST)).process().pause();

    for (int tries = 0; tries < 160; tries++) {
      assertThat(server.status().standing()).isEqualTo(Standing.CUT);
      world.runFor(ofMillis(50));
    }
  }

  @InWorlds
  void aCatchUpHasSevenSecondsAndNeverTen(long seed) {
    logIn(seed);
    world.directory().get(WEST.number()).kill();
    cutOff();
    LateRegionTest.floodOfStrangers(world);
    WEST.others().forEach(far -> world.network().setBulkRate(far.number(), WEST.number(), 1));
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> true));

    world.heal();

    world.runFor(ofSeconds(7));
    assertThat(server.status().standing()).isEqualTo(Standing.CUT);
    world.runFor(ofMillis(1100));
    assertThat(server.status().standing()).isEqualTo(Standing.UNSURE);
  }

  @InWorlds
  void aServerWhoseMachineSleptTrustsNoLeaseFromBefore(long seed) {
    logIn(seed);
    server.machine().isolate(_ -> true, true, true);

    server.machine().setClockError(60_000);

    assertThat(shell.run(COMMAND)).isEqualTo(NO_LEASE);
    server.machine().rejoin();
    world.runFor(ofSeconds(2));
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aClockThatIsSetForwardDeniesNothing(long seed) {
    logIn(seed);

    server.machine().setClockError(60_000);
    world.leaderOf(world.witness(WEST)).machine().setClockError(60_000);

    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void marksHoldTooIfTheServersStoodStillWithTheMembers(long seed) {
    logIn(seed);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.runFor(ofSeconds(3));
    world.nodes(WEST).forEach(it -> it.process().pause());

    revokeAndCut();

    assertOnlyTheGoodShellRuns(good);
  }

  @InWorlds
  void orIfTheServersRestart(long seed) {
    logIn(seed);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.runFor(ofSeconds(3));
    world.nodes(WEST).stream().filter(Member.class::isInstance).forEach(it -> it.process().pause());
    List<Node> servers = world.nodes(WEST).stream().filter(Server.class::isInstance).toList();
    servers.forEach(Node::kill);

    revokeAndCut();
    servers.forEach(Node::start);

    assertOnlyTheGoodShellRuns(good);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void andIfTheMembersWereDownAndTheServersRestart(int floodsAhead) {
    logIn(1);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.nodes(WEST).stream().filter(Member.class::isInstance).forEach(Node::kill);
    IntStream.range(0, floodsAhead).forEach(flood -> LateRegionTest.flood(world, DEPLOY, flood));

    revokeAndCut();
    world.nodes(WEST).stream().filter(Server.class::isInstance).forEach(Node::kill);
    world.nodes(WEST).forEach(Node::start);

    assertOnlyTheGoodShellRuns(good);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfAServerHasNotHeardThatItsRegionIsConnected(boolean wasCut) {
    logIn(1);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.runFor(world.settings().snapshotInterval().multipliedBy(2));
    if (wasCut) {
      cutOff();
    }
    world.nodes(WEST).stream().filter(Member.class::isInstance).forEach(Node::kill);
    if (wasCut) {
      world.heal();
    } else {
      world.servers(WEST).forEach(Node::restart);
    }
    world.runFor(ofSeconds(6));
    IntStream.range(0, 8).forEach(flood -> LateRegionTest.flood(world, DEPLOY, flood));

    revokeAndCut();
    world.witness(WEST).forEach(Node::start);

    assertOnlyTheGoodShellRuns(good);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void orIfItStartsWithNoSnapshot(int floodsAhead) {
    logIn(1);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    LateRegionTest.flood(world, MONITOR, 100);
    world.runFor(ofSeconds(3));
    world.nodes(WEST).forEach(Node::kill);
    world.servers(WEST).forEach(it -> it.snapshots().files.clear());
    world.servers(WEST).forEach(Node::start);
    IntStream.range(0, floodsAhead).forEach(flood -> LateRegionTest.flood(world, DEPLOY, flood));

    revokeAndCut();
    world.servers(WEST).forEach(Node::restart);
    world.witness(WEST).forEach(Node::start);

    assertOnlyTheGoodShellRuns(good);
  }

  @Test
  void aCrowdWhoseFirstLookoutsAreDownHasOthers() {
    Shell good = loseTheMembersOfACrowd();
    world.runFor(ofSeconds(12));

    revokeAndCut();
    world.witness(WEST).forEach(Node::start);

    assertOnlyTheGoodShellRuns(good);
  }

  @KnownIssue
  @Test
  void evenIfTheCutComesAtOnce() {
    loseTheMembersOfACrowd();

    revokeAndCutIn(ofSeconds(0));
    world.witness(WEST).forEach(Node::start);
    world.runFor(ofSeconds(10));

    assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
  }

  @KnownIssue
  @Test
  void aServerFetchesForItsWitnessFromItsStart() {
    logIn(1);
    world.nodes(WEST).forEach(Node::kill);
    server.start();

    revokeAndCutIn(ofSeconds(0));
    world.witness(WEST).forEach(Node::start);
    world.runFor(ofSeconds(10));

    assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
  }

  /** Neither of the two servers has the first turn. Gives a good shell. */
  private Shell loseTheMembersOfACrowd() {
    logIn(1);
    Shell good = world.region(WEST).logIn(MONITOR, ROUTER);
    world.servers(WEST).forEach(it -> it.broker().joinACrowd());
    world.nodes(WEST).stream().filter(Member.class::isInstance).forEach(Node::kill);
    return good;
  }

  private void revokeAndCut() {
    revokeAndCutIn(ofSeconds(6));
  }

  private void revokeAndCutIn(Duration time) {
    world.runFor(time);
    assertThat(world.region(EAST).revoke(shell)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    world.cutOff(WEST);
    world.directory().get(WEST.number()).kill();
    world.nodes(WEST).forEach(it -> it.process().resume());
  }

  private void assertOnlyTheGoodShellRuns(Shell good) {
    for (int tries = 0; tries < 60; tries++) {
      assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
      world.runFor(ofMillis(100));
    }
    assertThat(shell.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  private void logIn(long seed) {
    world = World.threeRegions(seed);
    server = world.region(WEST).server();
    shell = world.region(WEST).logIn(BACKUP, ROUTER);
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  private void cutOff() {
    world.cutOff(WEST);
    world.runFor(ofSeconds(15));
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }
}
