package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a false word for a restored disk, the centre has changes that the directory has lost. */
class DivergenceTest {
  @InWorlds
  void aRegionThatHasDivergedRefusesInACutTooWhoeverLeadsIt(long seed) {
    var world = World.threeRegions(seed);
    Shell shell = loseWhatTheCentreHas(world, () -> world.region(CENTRAL).revoke(BOB));

    world.cutOff(CENTRAL);
    world.runFor(ofSeconds(10));
    assertThat(shell.run("show version")).isNotEqualTo(PERMITTED);

    world.leaderOf(world.witness(CENTRAL)).restart();
    world.runFor(ofSeconds(10));
    assertThat(shell.run("show version")).isNotEqualTo(PERMITTED);
  }

  @InWorlds
  void aWitnessThatIsFurtherAheadThanItCanCheckRefusesAndGivesNobodyItsImage(long seed) {
    var world = World.threeRegions(seed);
    Shell shell = loseWhatTheCentreHas(world, () -> ImagesTest.outrunTheDeltas(world, CENTRAL));

    assertThat(shell.run("show version")).isNotEqualTo(PERMITTED);
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
    assertThat(world.region(WEST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
  }

  @InWorlds
  void norDoesItAnswerAnotherRegionsServerOrOfferItsMarksWhileTheDirectoryIsAway(long seed) {
    var world = World.threeRegions(seed);
    Shell shell = loseWhatTheCentreHas(world, () -> ImagesTest.outrunTheDeltas(world, CENTRAL));

    assertThat(world.region(WEST).run(shell, "show version")).isNotEqualTo(PERMITTED);

    world.directory().get(EAST.number()).kill();
    world.runFor(ofSeconds(15));
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
    assertThat(world.region(WEST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
  }

  @InWorlds
  void aDirectoryMemberThatHasTheLostChangesVouchesForNobody(long seed) {
    var world = World.threeRegions(seed);
    Shell shell =
        loseWhatTheCentreHas(
            world,
            () -> ImagesTest.outrunTheDeltas(world, CENTRAL),
            member -> member.machine().setEstranged(true));

    assertThat(shell.run("show version")).isNotEqualTo(PERMITTED);
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
    assertThat(world.region(WEST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
  }

  @InWorlds
  void norForItsOwnRegionThoughThatHearsOnlyOneOtherMember(long seed) {
    var world = World.threeRegions(seed);
    Shell shell =
        loseWhatTheCentreHas(
            world,
            () -> ImagesTest.outrunTheDeltas(world, CENTRAL),
            member -> member.machine().setEstranged(true),
            () -> world.directory().get(EAST.number()).kill());

    assertThat(shell.run("show version")).isNotEqualTo(PERMITTED);
  }

  @InWorlds
  void noImageLiftsALockWhileNobodyCanTellWhoHasDiverged(long seed) {
    var world = World.threeRegions(seed);
    loseWhatTheCentreHas(
        world,
        () -> ImagesTest.outrunTheDeltas(world, CENTRAL),
        Member::kill,
        () -> {
          world.runFor(ofSeconds(2));
          world.directory().forEach(Member::kill);
        });

    assertThat(world.region(EAST).server().view().marks().lockOn(Subject.principal(DEPLOY)))
        .isPositive();
  }

  @InWorlds
  void norAnEditOfPolicy(long seed) {
    assertNoImageBringsAGrantBack(World.threeRegions(seed), () -> {});
  }

  /** A member that starts from a snapshot has forgotten the chains of the indexes before it. */
  @KnownIssue
  @Test
  void evenIfItsSourceHasRestarted() {
    var world = World.threeRegions(1);

    assertNoImageBringsAGrantBack(
        world,
        () -> {
          world.witness(CENTRAL).forEach(Member::restart);
          world.runFor(ofSeconds(10));
        });
  }

  /** A server of a crowd may borrow such snapshots from a neighbour that was left stopped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerGetsNoLeaseOnSnapshotsOfAnotherHistoryThatIsLonger(boolean inACut) {
    var world = World.threeRegions(2);
    Shell shell = world.region(WEST).logIn(DEPLOY, Population.ROUTER);
    world.region(EAST).apply(new Edit.RemoveGrant(Population.GRANT.name()));
    world.runFor(ofSeconds(2));
    if (inACut) {
      world.cutOff(WEST);
    }

    Server server = restartOnAnotherHistory(world);

    assertThat(server.view().index()).isGreaterThan(world.region(EAST).server().view().index());
    assertThat(world.region(WEST).trySignIn(DEPLOY)).isEqualTo(NO_LEASE);
    assertThat(shell.run("show version")).isEqualTo(NO_LEASE);
  }

  /** The witness has no chain for an index that it knows only by notices. */
  @KnownIssue
  @Test
  void evenWhileItsWitnessIsLate() {
    var world = World.threeRegions(2);
    world.region(EAST).lock(Subject.principal(DEPLOY));
    world.runFor(ofSeconds(2));
    world.witness(WEST).forEach(it -> it.machine().setSlowBuilds(Machine.HUNG));
    for (int i = 0; i < 5; i++) {
      var large = Population.device("large-" + i, EAST, Platform.EOS, 200_000);
      world.region(EAST).apply(new Edit.PutDevice(large));
    }

    restartOnAnotherHistory(world);

    assertThat(world.region(WEST).trySignIn(DEPLOY)).isNotEqualTo(SIGNED_IN);
  }

  /** That history has five changes of its own. */
  private static Server restartOnAnotherHistory(World world) {
    var other = World.threeRegions(1);
    for (int i = 0; i < 5; i++) {
      other.region(EAST).revoke(BOB);
    }
    other.runFor(other.settings().snapshotInterval().plusSeconds(2));
    Server server = world.region(WEST).server();
    server.kill();
    server.snapshots().files.clear();
    server.snapshots().files.putAll(other.region(WEST).server().snapshots().files);
    server.start();
    world.runFor(ofSeconds(5));
    return server;
  }

  private static void assertNoImageBringsAGrantBack(World world, Runnable beforeTheHeal) {
    RestoresTest.restoreWestBesideALaggingEast(
        world, () -> ImagesTest.outrunTheDeltas(world, CENTRAL));
    vouchForTheWest(world, Member::kill);
    world.region(EAST).apply(new Edit.RemoveGrant(Population.GRANT.name()));
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::kill);
    beforeTheHeal.run();

    world.heal();
    world.runFor(ofSeconds(15));

    assertThat(world.region(EAST).server().view().estate().policy().grants()).isEmpty();
  }

  private static void vouchForTheWest(World world, Consumer<Member> away) {
    away.accept(world.directory().get(CENTRAL.number()));
    Member restored = world.directory().get(WEST.number());
    restored.giveUpLaterEntries();
    restored.vouchForDisk();
    world.runFor(ofSeconds(8));
  }

  private static Shell loseWhatTheCentreHas(World world, Runnable write, Consumer<Member> away) {
    return loseWhatTheCentreHas(world, write, away, () -> {});
  }

  private static Shell loseWhatTheCentreHas(World world, Runnable write) {
    return loseWhatTheCentreHas(world, write, Member::kill);
  }

  /** Gives a shell in the centre, whose user the directory has locked since. */
  private static Shell loseWhatTheCentreHas(
      World world, Runnable write, Consumer<Member> away, Runnable beforeTheHeal) {
    Shell shell = world.region(CENTRAL).logIn(DEPLOY, Population.device(CENTRAL, Platform.IOS));
    RestoresTest.restoreWestBesideALaggingEast(world, write);
    vouchForTheWest(world, away);
    world.region(EAST).lock(Subject.principal(DEPLOY));
    beforeTheHeal.run();
    world.heal();
    world.runFor(ofSeconds(15));
    return shell;
  }
}
