package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P11: with one link down, two regions serve each other's devices through the third. */
class OneLinkDownTest {
  @InWorlds
  void noRequestFailsAsTheLinkGoesDownAndComesBack(long seed) {
    var world = World.threeRegions(seed);
    Shell shell = world.region(EAST).logIn(MONITOR, ROUTER);

    world.network().cut(WEST.number(), EAST.number());
    assertEastServes(world, shell);
    world.heal();
    assertEastServes(world, shell);
    world.cutOff(CENTRAL);
    assertEastServes(world, shell);
  }

  @InWorlds
  void norWhenItsCarrierDies(long seed) {
    var world = World.threeRegions(seed);
    world.network().cut(EAST.number(), WEST.number());
    Shell shell = world.region(EAST).logIn(MONITOR, ROUTER);

    for (Member carrier : world.witness(CENTRAL)) {
      carrier.kill();
      assertEastServes(world, shell);
      carrier.start();
      world.runFor(ofSeconds(8));
    }
  }

  @InWorlds
  void aShellThatWasOpenedThatWayIsRevokedThatWay(long seed) {
    var world = World.threeRegions(seed);
    world.network().cut(WEST.number(), EAST.number());
    world.network().cut(EAST.number(), WEST.number());
    world.runFor(ofSeconds(12));
    Shell shell = world.region(EAST).logIn(BACKUP, ROUTER);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);

    assertThat(world.region(WEST).revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(shell.run("show version")).isEqualTo(REVOKED);
  }

  @InWorlds
  void norDoesAnIdleServersFirstOneBetweenFarRegions(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);

    world.network().cut(EAST.number(), WEST.number());

    assertEastServes(world, shell);
  }

  @InWorlds
  void norWhenTheCarrierBetweenFarRegionsDiesOrPauses(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    world.network().cut(EAST.number(), WEST.number());

    for (Member carrier : world.witness(CENTRAL)) {
      world.runFor(ofSeconds(80));
      carrier.process().pause();
      assertEastServes(world, shell);
      carrier.process().resume();
      assertEastServes(world, shell);
      carrier.kill();
      assertEastServes(world, shell);
      carrier.start();
    }
  }

  /** In the last three, the server has not yet noticed that the link is down. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 10, 22, 60})
  void norWhenTheFarShardsLeaderDies(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    world.network().cut(EAST.number(), WEST.number());
    world.runFor(ofSeconds(30));

    world.leaderOf(world.witness(WEST)).kill();

    assertEastServes(world, shell);
  }

  @InWorlds
  void norAtAServerThatStartedAFewSecondsAgo(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    world.network().cut(EAST.number(), WEST.number());

    world.region(EAST).server().restart();
    world.runFor(ofSeconds(5));

    assertEastServes(world, shell);
  }

  @InWorlds
  void norSoonAfterAFirstLeaseThatCameLate(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    var server = world.region(EAST).server();
    world.network().cut(EAST.number(), WEST.number());
    server.kill();
    server.machine().setUnplugged(true);
    server.start();
    world.runFor(ofSeconds(3));

    server.machine().setUnplugged(false);
    world.runUntil(() -> server.broker().status().standing().serves());
    world.runFor(ofSeconds(3));

    assertEastServes(world, shell);
  }

  @InWorlds
  void norSoonAfterTheRegionOfANewServerRegainsOneLink(long seed) {
    World world = farApart(seed);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    world.cutOff(EAST);
    world.runFor(ofSeconds(10));
    world.region(EAST).server().restart();
    world.runFor(ofSeconds(3));

    world.heal();
    world.network().cut(EAST.number(), WEST.number());
    world.runFor(ofSeconds(7));

    assertEastServes(world, shell);
  }

  @InWorlds
  void anIdleServerOfACrowdOpensNoTunnelAfterAHeal(long seed) {
    World world = farApart(seed);
    var crowded = world.region(WEST).server();
    var ordinary = world.region(EAST).server();
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    crowded.kill();
    crowded.start();
    world.runFor(ofSeconds(5));
    crowded.broker().joinACrowd();

    world.heal();
    world.runFor(ofSeconds(80));

    assertThat(world.network().tunnelsOf(crowded.process())).isZero();
    assertThat(world.network().tunnelsOf(ordinary.process())).isPositive();
  }

  @InWorlds
  void aWitnessThatIsCutOffAsksThroughNoTunnel(long seed) {
    var world = World.threeRegions(seed);
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));

    world.network().setTunnelOpening(1);
    world.runFor(ofSeconds(5));

    assertThat(world.network().tunnelsOf(world.leaderOf(world.witness(WEST)).process())).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = 80)
  void aServerWithNoTunnelHasTimeToOpenOneBetweenNearerRegions(long roundTripMs) {
    World world = apart(1, roundTripMs);
    Shell shell = world.region(WEST).logIn(MONITOR, ROUTER);
    var crowded = world.region(EAST).server();
    crowded.kill();
    crowded.start();
    world.runUntil(crowded::isReady);
    crowded.broker().joinACrowd();
    world.runFor(ofSeconds(80));
    assertThat(world.network().tunnelsOf(crowded.process())).isZero();

    world.network().cut(EAST.number(), WEST.number());

    assertEastServes(world, shell);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 350, 390})
  void noCommandIsDeniedAsTheLinkBetweenTheFarthestRegionsGoesDown(long roundTripMs) {
    var world = apart(1, roundTripMs);
    Client east = world.region(EAST);
    var signedIn = east.signIn(MONITOR);
    List<Shell> shells = Stream.generate(() -> east.logIn(signedIn, ROUTER)).limit(8).toList();
    world.runFor(ofSeconds(6));

    world.network().cut(WEST.number(), EAST.number());
    var attempts = new ArrayList<Attempt<?>>();
    for (Shell shell : shells) {
      attempts.add(shell.runAt(east.server(), "show version"));
      world.scheduler().runFor(100);
    }

    assertThat(attempts).filteredOn(it -> !it.await().isYes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aRevocationWaitsOutAnElectionBetweenFarRegions(long seed) {
    var world = apart(seed, 390);
    var leader = world.leaderOf(world.directory());
    Client other = world.region(leader.region().others().getFirst());
    assertThat(other.revoke(MONITOR)).isEqualTo(Outcome.SAVED);

    leader.process().pause();

    assertThat(other.revoke(MONITOR)).isEqualTo(Outcome.SAVED);
  }

  @KnownIssue
  @ParameterizedTest
  @ValueSource(longs = {140, 240})
  void andBetweenFarOnes(long roundTripMs) {
    aServerWithNoTunnelHasTimeToOpenOneBetweenNearerRegions(roundTripMs);
  }

  private static World farApart(long seed) {
    return apart(seed, 240);
  }

  /** With seven round trips to open a tunnel. */
  private static World apart(long seed, long roundTripMs) {
    var world = World.threeRegions(seed);
    long extraMs = (roundTripMs - world.network().wanRoundTripMs()) / 2;
    for (Region from : Region.ALL) {
      from.others()
          .forEach(to -> world.network().setExtraDelay(from.number(), to.number(), extraMs));
    }
    world.network().setTunnelOpening(7 * roundTripMs);
    world.runFor(ofSeconds(80));
    return world;
  }

  private static void assertEastServes(World world, Shell shell) {
    Client east = world.region(EAST);
    var signedIn = east.signIn(MONITOR);
    var attempts = new ArrayList<Attempt<?>>();
    for (int i = 0; i < 32; i++) {
      attempts.add(shell.runAt(east.server(), "show version"));
      attempts.add(world.history().mint(east.server(), signedIn, ROUTER).attempt());
      world.scheduler().runFor(250);
    }
    assertThat(attempts).filteredOn(it -> !it.await().isYes()).isEmpty();
  }
}
