package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.model.LeaseTimes.RECONNECT_MS;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.NO_STORE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.model.Standing;
import latchkey.model.estate.Device;
import latchkey.model.platforms.Platform;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** Heals that are partial, or that come after the ceiling (P6, P7). */
class HealsTest {
  private static final Device IN_EAST = Population.device(EAST, Platform.IOS);

  /** P4 and P8: a region that can save a change does not call itself cut. */
  @InWorlds
  void aRegionThatReachesTheDirectoryOnlyThroughAFollowerIsCurrent(long seed) {
    var world = World.threeRegions(seed);
    Member leader = world.leaderOf(world.directory());
    Member follower = world.directory().stream().filter(it -> it != leader).findFirst().get();
    var others = List.of(leader, follower);
    Region region =
        Stream.of(Region.values())
            .filter(it -> !others.contains(world.directory().get(it.number())))
            .findFirst()
            .get();
    var shell = world.region(region).logIn(BOB, Population.device(region, Platform.IOS));
    world.directory().get(region.number()).kill();
    world.network().cut(region.number(), world.directory().indexOf(leader));
    world.runFor(ofSeconds(10));

    assertThat(world.region(region).server().status().standing()).isEqualTo(Standing.CURRENT);
    assertThat(world.region(region).revoke(BOB)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(shell.run("show version")).isEqualTo(REVOKED);

    leader.kill();
    world.runFor(ofSeconds(5));
    assertThat(world.region(region).server().status().standing()).isEqualTo(Standing.CUT);
    assertThat(world.region(region).revoke(BACKUP)).isEqualTo(Outcome.NO_MAJORITY);
  }

  @InWorlds
  void aRegionTakesMarksFromAnotherWitnessButIsNotConfirmedByIt(long seed) {
    var world = World.threeRegions(seed);
    var shell = revokeBehindEastsBack(world);
    Member member = world.directory().get(CENTRAL.number());
    member.wipe();
    member.start();
    world.runFor(ofSeconds(21));

    healEastToCentral(world);

    assertThat(member.isReady()).isFalse();
    assertThat(shell.run("show version")).isEqualTo(REVOKED);
    assertThat(world.region(EAST).server().status().standing()).isEqualTo(Standing.CUT);
    assertThat(world.region(EAST).server().status().confirmationAgeMs()).isGreaterThan(40_000);
  }

  @InWorlds
  void aRegionTakesMarksFromAnotherWitnessWhoseMajorityAndDirectoryMemberAreDown(long seed) {
    var world = World.threeRegions(seed);
    var shell = revokeBehindEastsBack(world);
    world.directory().get(CENTRAL.number()).kill();
    world.witness(CENTRAL).subList(0, 2).forEach(Node::kill);

    healEastToCentral(world);

    assertThat(shell.run("show version")).isEqualTo(REVOKED);
  }

  @InWorlds
  void aRegionTakesMarksThatADirectoryMemberBelowItsFloorHasApplied(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(EAST).logIn(BOB, IN_EAST);
    world.cutOff(EAST);
    world.runFor(ofSeconds(10));
    assertThat(world.region(WEST).revoke(BOB)).isEqualTo(SAVED);
    long index = world.directory().getFirst().highestMarkIndex();
    Member member = world.directory().get(CENTRAL.number());
    // A member applies its snapshot as it starts, and the rest of its log only under a leader.
    world.runFor(ofSeconds(2));
    for (long earlier = member.snapshotIndex(); member.snapshotIndex() == earlier; ) {
      world.runFor(ofSeconds(1));
    }
    world.cutOff(WEST);
    member.machine().setEstranged(true);
    member.restart();
    world.runUntil(() -> member.status().markIndex() >= index);
    world.witness(CENTRAL).forEach(Node::kill);

    healEastToCentral(world);

    assertThat(member.status().waitingFor()).isPresent();
    assertThat(shell.run("show version")).isEqualTo(REVOKED);
  }

  @InWorlds
  void noTokenThatIsMintedElsewhereAroundAHealAfterTheCeilingIsRefusedForGood(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "10s"));
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);
    world.cutOff(EAST);
    world.runFor(ofSeconds(25));
    // This server hears of the heal late.
    var laggard = world.servers(EAST).getLast();
    laggard.machine().setSlowness(400);

    world.heal();
    var firstTries = new ArrayList<Attempt<?>>();
    for (int number = 0; number < 40; number++) {
      Platform platform = Population.PLATFORMS.get(number % Population.PLATFORMS.size());
      var mint = world.history().mint(west.server(), job, Population.device(EAST, platform));
      var server = world.servers(EAST).get(number / 4 % 2);
      String port = "tty" + number;
      mint.attempt()
          .then(
              5000,
              () -> {
                Shell shell = world.history().shell(server, mint, port, port);
                firstTries.add(shell.redeemAt(server));
              });
      world.runFor(ofMillis(20));
    }
    laggard.machine().setSlowness(0);
    world.runFor(ofSeconds(5));

    assertThat(firstTries).hasSize(40).extracting(Attempt::outcome).containsOnly(ACCEPTED);
  }

  @InWorlds
  void aRegionThatStaysStaleTakesNoTokenFromElsewhere(long seed) {
    var world = World.threeRegions(seed, Map.of("staleness_ceiling", "20s"));
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);
    world.cutOff(EAST);
    world.directory().get(EAST.number()).kill();
    world.runFor(ofSeconds(25));

    // Through west's directory member, east would reach a majority, and be stale no more.
    var westMember = world.directory().get(WEST.number()).machine();
    westMember.isolate(other -> other.id().startsWith("east-"), true, true);
    world.network().mend(WEST.number(), EAST.number());
    world.network().mend(EAST.number(), WEST.number());
    world.runFor(ofSeconds(3));

    for (Platform platform : Population.PLATFORMS) {
      assertThat(west.tryMint(job, Population.device(EAST, platform))).isEqualTo(NO_STORE);
    }
    westMember.rejoin();
    world.heal();
    world.runFor(ofSeconds(1));
    assertThat(west.tryMint(job, IN_EAST)).isEqualTo(MINTED);
  }

  @InWorlds
  void aRegionThatIsSlowToReconnectDeniesARevokedShellInTime(long seed) {
    var world = World.threeRegions(seed);
    var shell = revokeBehindAFloodAndHealSlowly(world);

    world.runFor(ofSeconds(10));

    assertThat(shell.run("show version")).isEqualTo(Outcome.NO_LEASE);
  }

  @InWorlds
  void evenIfItsWitnessChangesLeaderMeanwhile(long seed) {
    var world = World.threeRegions(seed);
    var shell = revokeBehindAFloodAndHealSlowly(world);

    world.runFor(ofSeconds(4));
    world.leaderOf(world.witness(WEST)).kill();
    world.runFor(ofSeconds(6));

    assertThat(shell.run("show version")).isEqualTo(Outcome.NO_LEASE);
  }

  @InWorlds
  void aRegionWhoseHandshakesNeverEndServesAsInAnyCut(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(WEST).logIn(BOB, Population.ROUTER);
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));

    healWithHandshakesOf(world, 30_000);

    for (int step = 0; step < 100; step++) {
      world.runFor(ofMillis(250));
      assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    }
  }

  private static Shell revokeBehindAFloodAndHealSlowly(World world) {
    var shell = world.region(WEST).logIn(BOB, Population.ROUTER);
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    LateRegionTest.floodOfStrangers(world);
    assertThat(world.region(EAST).revoke(BOB)).isEqualTo(SAVED);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);

    healWithHandshakesOf(world, RECONNECT_MS - 1500);
    slowTheLinksOfWest(world);
    return shell;
  }

  private static void healWithHandshakesOf(World world, long ms) {
    world.network().loseWhatWaits();
    for (Region other : WEST.others()) {
      world.network().shakeHandsFor(WEST.number(), other.number(), ms);
      world.network().shakeHandsFor(other.number(), WEST.number(), ms);
    }
    world.heal();
  }

  /** Answers then come too late for their rounds, and the flood takes half a minute. */
  private static void slowTheLinksOfWest(World world) {
    for (Region other : WEST.others()) {
      world.network().setExtraDelay(other.number(), WEST.number(), 900);
      world.network().setBulkRate(other.number(), WEST.number(), 5);
    }
  }

  /** Leaves all three regions cut off from each other. */
  private static Shell revokeBehindEastsBack(World world) {
    var shell = world.region(EAST).logIn(BOB, IN_EAST);
    world.cutOff(EAST);
    world.runFor(ofSeconds(10));
    assertThat(world.region(WEST).revoke(BOB)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    world.cutOff(WEST);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    return shell;
  }

  /** Returns when P6's time is up. */
  private static void healEastToCentral(World world) {
    world.network().mend(CENTRAL.number(), EAST.number());
    world.network().mend(EAST.number(), CENTRAL.number());
    world.runFor(ofSeconds(10));
  }
}
