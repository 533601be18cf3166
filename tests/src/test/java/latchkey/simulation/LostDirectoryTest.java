package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.ALREADY_USED;
import static latchkey.simulation.world.Outcome.BAD_CREDENTIALS;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.NO_ROLE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.GRANT;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.consensus.Position;
import latchkey.consensus.Promise;
import latchkey.directory.AuditedDenials;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Backup;
import latchkey.feed.Eras;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Settings;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.restore.Survivors;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Invitee;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;
import latchkey.testing.KnownIssue;
import latchkey.wire.Feature;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three of the directory's disks are lost, and it is restored from a backup (P1, P3, P5). */
class LostDirectoryTest {
  private static final Map<String, String> SHORT_LIFETIMES =
      Map.of(
          "staleness_ceiling",
          "200s",
          "sign_in_lifetime",
          "20s",
          "token_lifetime",
          "10s",
          "login_lifetime",
          "20s");
  private static final String REMOVED_JOB = "inventory";
  private static final String REKEYED_JOB = "rollout";
  private static final Subject OLD_KEY = Population.keyOf(REKEYED_JOB).subject();
  private static final Device REMOVED_DEVICE = Population.device(WEST, Platform.EOS);
  private static final Device LOCKED_DEVICE = Population.device(EAST, Platform.EOS);

  @InWorlds
  void whatWasTakenAwayAfterTheBackupStaysAway(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    takeAway(world.region(WEST));
    long savedByMs = world.scheduler().wallMs();
    world.runFor(ofSeconds(1));
    long lostAtMs = world.scheduler().wallMs();
    world.directory().forEach(Member::wipe);
    world.runFor(ofSeconds(20));

    var heard = at(world, EAST).restore(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);

    assertThat(heard)
        .allSatisfy(it -> assertThat(it.completeUntilMs()).isBetween(savedByMs, lostAtMs));
    assertTakenAway(world);
    assertThat(lateDenials(world)).isEmpty();
  }

  @InWorlds
  void noOverrideFoundsALostDirectoryAnew(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    takeAway(world.region(WEST));
    world.runFor(ofSeconds(1));
    world.directory().forEach(Member::wipe);
    Member overridden = world.directory().getFirst();
    overridden.startWithOverride();
    world.directory().forEach(Node::start);
    world.runFor(ofSeconds(30));

    assertThat(overridden.overrides()).isEmpty();
    assertThat(world.directory())
        .allMatch(it -> it.status().waitingFor().orElse("").contains("latchkey restore"));
    assertThat(at(world, EAST).membersWithData()).isEmpty();
    at(world, EAST).restore(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);
    assertTakenAway(world);
  }

  @InWorlds
  void aMemberThatRestartedAloneStillShowsThatItHasItsData(long seed) {
    var world = World.threeRegions(seed);
    world.directory().subList(1, 3).forEach(Member::wipe);
    world.directory().getFirst().restart();
    world.runFor(ofSeconds(5));

    assertThat(at(world, EAST).membersWithData()).containsExactly("west-directory");
  }

  @InWorlds
  void aMemberThatAnotherProcessHasSupersededSaysSo(long seed) {
    var world = World.threeRegions(seed);
    Member member = world.directory().getFirst();
    var runs = List.of(member.anotherRunsRecord(), member.anotherRunsRecord());
    for (var run : runs) {
      run.begin().thenCompose(_ -> run.write(new Promise(98 + runs.indexOf(run), Position.START)));
      world.runFor(ofSeconds(2));
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      var write = runs.getFirst().write(new Promise(100, Position.START));
      world.runFor(ofSeconds(2));
      assertThat(write.exceptionNow()).hasMessageContaining("Another process");
    }
  }

  @InWorlds
  void noEarlierCodeTokenSignInOrShellWorksAgain(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);
    var spent = west.connect(job, ROUTER);
    var unspent = west.connect(job, ROUTER);
    var revoked = west.logIn(DEPLOY, SWITCH);
    var backup = at(world, WEST).backUp();
    var code = world.code(ALICE, 1);
    assertThat(west.trySignIn(code)).isEqualTo(SIGNED_IN);
    assertThat(spent.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    world.directory().forEach(Member::wipe);

    at(world, WEST).restore(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);

    assertThat(world.region(EAST).trySignIn(code)).isEqualTo(BAD_CREDENTIALS);
    assertThat(west.trySignIn(new History.Code(ALICE, code.step(), 0))).isEqualTo(BAD_CREDENTIALS);
    assertThat(west.reuse(spent).redeem()).isEqualTo(ALREADY_USED);
    assertThat(unspent.redeem()).isEqualTo(REVOKED);
    assertThat(west.tryMint(job, ROUTER)).isEqualTo(REVOKED);
    assertThat(west.logIn(DEPLOY, SWITCH).run("show version")).isEqualTo(PERMITTED);
    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
    world.runFor(ofSeconds(60));
    assertThat(west.trySignIn(ALICE)).isEqualTo(SIGNED_IN);
  }

  @InWorlds
  void aRegionThatWasCutOffDuringTheRestoreBringsItsDenialsBack(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var backup = at(world, EAST).backUp();
    var shell = west.logIn(DEPLOY, SWITCH);
    leaveOnlyWestKnowing(world, () -> takeAway(west));
    var heard = at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    assertThat(heard).extracting(Survivors.Testimony::index).startsWith(0L);
    var meanwhile = world.region(EAST).logIn(DEPLOY, Population.device(EAST, Platform.IOS));
    var spent = west.logIn(MONITOR, ROUTER);
    failIfEverLifted(world.servers(WEST));

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(meanwhile.run("show version")).isEqualTo(LOCKED);
    assertThat(shell.run("show version")).isEqualTo(LOCKED);
    assertThat(west.reuse(spent).redeem()).isEqualTo(ALREADY_USED);
    assertTakenAway(world);
    assertThat(lateDenials(world))
        .containsExactlyInAnyOrder(
            "remove principal:" + REMOVED_JOB,
            "revoke " + OLD_KEY.id(),
            "lock principal:" + DEPLOY,
            "lock device:" + LOCKED_DEVICE.name(),
            "lock device:" + REMOVED_DEVICE.name());
  }

  @InWorlds
  void aCutRegionTakesNoNewSignInFromAPasswordThatItKnowsToBeReplaced(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var east = world.region(EAST);
    var backup = at(world, EAST).backUp();
    leaveOnlyWestKnowing(
        world, () -> Invitee.invitedAt(west.server(), ALICE).enrolAt(west.server(), 0).awaitYes());
    at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    world.runFor(ofSeconds(90));

    assertOnlyAliceIsDoubted(west, east);
  }

  @InWorlds
  void norOnceTheMarkOfTheReplacementHasBeenDropped(long seed) {
    var world = World.threeRegions(seed, SHORT_LIFETIMES);
    var west = world.region(WEST);
    var east = world.region(EAST);
    var backup = at(world, EAST).backUp();
    Invitee.invitedAt(west.server(), ALICE).enrolAt(west.server(), 0).awaitYes();
    world.runFor(ofSeconds(400));
    assertThat(west.server().view().marks().newestOnSignIns(ALICE)).isZero();
    world.directory().forEach(Member::wipe);
    world.cutOff(WEST);
    for (Region lost : WEST.others()) {
      world.servers(lost).forEach(Node::kill);
      world.servers(lost).forEach(server -> server.snapshots().files.clear());
      shards(world).stream()
          .filter(shard -> shard.getFirst().region() == lost)
          .forEach(LostDirectoryTest::rebuildEmpty);
      world.servers(lost).forEach(Node::start);
    }
    at(world, EAST).restore(backup, world.directory());
    WEST.others().forEach(region -> vouchFor(world, region));
    awaitNewEra(world, backup, WEST.others());
    world.runFor(ofSeconds(90));

    assertOnlyAliceIsDoubted(west, east);
  }

  /** The token would have an index of the old era, which ends just after the login. */
  @InWorlds
  void aHealedRegionRefusesANewSignInsMintOrPermitsItsShell(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var backup = at(world, EAST).backUp();
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    world.directory().forEach(Member::wipe);
    at(world, EAST).restore(backup, world.directory());
    awaitNewEra(world, backup, WEST.others());
    var job = world.region(EAST).signIn(DEPLOY);

    world.heal();
    var mint = world.history().mint(west.server(), job, ROUTER);
    if (mint.attempt().await() == MINTED) {
      var caller = new Caller(mint.attempt().value().user(), "tty1", Client.JUMP_HOST);
      var shell = world.history().shell(west.server(), mint, world.history().box(ROUTER), caller);
      assertThat(shell.redeem()).isEqualTo(ACCEPTED);
      awaitNewEra(world, backup, Region.ALL);

      assertThat(shell.exec()).isEqualTo(PERMITTED);
    }
  }

  @InWorlds
  void aDeviceThatOnlyTheCutRegionSawEditedIsLockedUnlessItWasAppliedAgain(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    leaveOnlyWestKnowing(
        world,
        () ->
            assertThat(world.region(WEST).apply(regrouped(ROUTER), regrouped(SWITCH)))
                .isEqualTo(SAVED));
    at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    assertThat(world.region(EAST).apply(regrouped(SWITCH))).isEqualTo(SAVED);

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(lateDenials(world)).containsExactly("lock device:" + ROUTER.name());
  }

  @InWorlds
  void aShellOnABoxThatTheRestoreLostStaysDeadUnderAnyLaterRecord(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    var backup = at(world, EAST).backUp();
    var address = Prefix.parse("10.9.0.1");
    Device lost = Population.device("lost", address, WEST, Platform.NXOS);
    var revoked = new ArrayList<Shell>();
    leaveOnlyWestKnowing(
        world,
        () -> {
          var west = world.region(WEST);
          assertThat(west.apply(new Edit.PutDevice(lost))).isEqualTo(SAVED);
          world.runFor(ofSeconds(2));
          revoked.add(west.open(west.connectAs(BACKUP, west.signIn(BACKUP), lost)));
          assertThat(west.revoke(revoked.getFirst())).isEqualTo(SAVED);
        });
    at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    Shell shell = revoked.getFirst();
    // East has never seen the box. It is added there before the heal, or after it.
    Device again = Population.device("again", address, EAST, Platform.NXOS);
    Runnable heal =
        () -> {
          world.heal();
          world.runFor(ofSeconds(10));
        };
    if (seed % 2 == 0) {
      heal.run();
    }
    assertThat(east.apply(new Edit.PutDevice(again))).isEqualTo(SAVED);
    heal.run();

    Shell next = east.open(east.connect(east.signIn(BACKUP), again, shell.login().box(), "next"));
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
    assertStaysDead(shell, east, again);
  }

  @InWorlds
  void anOverrideLosesNoDenialThatAWitnessHas(long seed) {
    var world = World.threeRegions(seed);

    loseByAnOverride(
        world,
        () -> {
          takeAway(world.region(WEST));
          world.runFor(ofSeconds(2));
          failIfEverLifted(world.servers());
        });

    assertTakenAway(world);
  }

  @InWorlds
  void norDoesOneOnADiskFromBeforeTheUpgrade(long seed) {
    var world = new World(new Scheduler(seed), Settings.parse(Map.of()), new Tally());
    world.foundAt(Feature.BACKUPS.level());
    world.boot();
    world.runFor(ofSeconds(10));

    loseByAnOverride(
        world,
        () -> {
          world.region(WEST).server().upgrade().awaitYes();
          takeAway(world.region(WEST));
        });

    assertTakenAway(world);
  }

  @InWorlds
  void norDoesOneOnADeposedLeaderWhoseLastChangesWereNeverCommitted(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    Member survivor = world.leaderOf(world.directory());
    List<Member> others = world.directory().stream().filter(it -> !it.equals(survivor)).toList();
    for (int change = 0; change < 6; change++) {
      survivor.propose(Population.adminSignIn(), Mark.revoke(Subject.principal(BOB)));
    }
    world.cutOff(survivor.region());
    world.leaderOf(others);
    takeAway(world.region(others.getFirst().region()));
    world.runFor(ofSeconds(2));
    others.forEach(Member::wipe);
    survivor.kill();
    world.heal();

    survivor.startWithOverride();
    others.forEach(Node::start);
    awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(2));

    assertTakenAway(world);
  }

  @InWorlds
  void norDoesARestoreAfterThatWhileTheOnlyRegionThatKnowsIsCutOff(long seed) {
    var world = World.threeRegions(seed);
    Member survivor = world.leaderOf(world.directory());
    Region home = survivor.region();
    Region knowing = home.others().getFirst();
    Region lost = home.others().getLast();
    var backup = at(world, home).backUp();
    List<Member> others = world.directory().stream().filter(it -> !it.equals(survivor)).toList();
    for (int change = 0; change < 6; change++) {
      survivor.propose(Population.adminSignIn(), Mark.revoke(Subject.principal(BOB)));
    }
    world.cutOff(home);
    world.leaderOf(others);
    takeAway(world.region(knowing));
    world.runFor(ofSeconds(2));
    others.forEach(Member::wipe);
    survivor.kill();
    rebuildBesideACut(world, lost, knowing);
    survivor.startWithOverride();
    world.directory().get(lost.number()).startWithOverride();
    awaitNewEra(world, backup, knowing.others());

    restoreBesideACut(world, knowing);
    failIfEverLifted(world.servers(knowing));
    world.heal();
    awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(2));

    assertTakenAway(world);
  }

  @InWorlds
  void aRegionThatWasMerelyBehindThroughAnOverrideAndARestoreBringsNothingBack(long seed) {
    assertAnUnlockOutlastsAnOverrideAndARestore(seed, ofSeconds(12));
  }

  @InWorlds
  void evenIfItMissedTheLastSecondsOfTheOverriddenDisk(long seed) {
    assertAnUnlockOutlastsAnOverrideAndARestore(seed, ofSeconds(1));
  }

  private static void assertAnUnlockOutlastsAnOverrideAndARestore(long seed, Duration quiet) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var backup = at(world, WEST).backUp();
    long lock = west.lock(Subject.principal(DEPLOY));
    world.runFor(ofSeconds(2));
    cutOffEast(world);
    assertThat(west.unlock(Subject.principal(DEPLOY), lock)).isEqualTo(SAVED);
    world.runFor(quiet);
    overrideBesideACut(world, WEST, EAST);

    restoreBesideACut(world, EAST);
    world.heal();
    awaitNewEra(world, backup, Region.ALL);

    assertThat(lateDenials(world)).isEmpty();
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(SIGNED_IN);
  }

  /** Central loses every disk, and the region that is cut off loses its directory member's. */
  private static void overrideBesideACut(World world, Region survivor, Region cut) {
    long era = Eras.of(world.region(survivor).server().view().index());
    world.directory().forEach(Node::kill);
    survivor.others().forEach(it -> world.directory().get(it.number()).wipe());
    rebuildBesideACut(world, CENTRAL, cut);
    cut.others().forEach(it -> world.directory().get(it.number()).startWithOverride());
    awaitEraAfter(world, era, cut.others());
  }

  private static void restoreBesideACut(World world, Region cut) {
    Recovery recovery = at(world, cut.others().getFirst());
    var backup = recovery.backUp();
    world.directory().forEach(Member::wipe);
    recovery.restore(backup, world.directory());
    awaitNewEra(world, backup, cut.others());
  }

  @InWorlds
  void aWitnessThatMissedTheLastChangesBeforeAnOverrideBringsNothingBack(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var backup = at(world, EAST).backUp();
    long lock = west.lock(Subject.principal(DEPLOY));
    world.runFor(ofSeconds(1));
    world.witness(EAST).forEach(Node::kill);
    assertThat(west.unlock(Subject.principal(DEPLOY), lock)).isEqualTo(SAVED);
    assertThat(west.apply(regrouped(ROUTER))).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));

    world.directory().getFirst().kill();
    world.directory().subList(1, 3).forEach(Member::wipe);
    world.directory().getFirst().startWithOverride();
    world.directory().forEach(Node::start);
    awaitNewEra(world, backup, EAST.others());
    world.witness(EAST).forEach(Node::start);
    awaitNewEra(world, backup, Region.ALL);

    assertThat(lateDenials(world)).isEmpty();
  }

  @InWorlds
  void aMoveThatAnOverrideKeepsLocksNothingThoughAWitnessIsAhead(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    assertThat(west.apply(new Edit.PutDevice(switchIn(CENTRAL)))).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));

    loseByAnOverride(world, () -> west.lock(Subject.principal(BOB)));

    assertThat(lateDenials(world)).containsExactly("lock principal:" + BOB);
    assertOnlyTheEraRetiresThePlainName(west, switchIn(CENTRAL));
  }

  @InWorlds
  void norDoesItIfThatWitnessMissedTwoOverrides(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var backup = at(world, WEST).backUp();
    assertThat(west.apply(new Edit.PutDevice(switchIn(CENTRAL)))).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));
    cutOffEast(world);
    west.lock(Subject.principal(BOB));
    world.runFor(ofSeconds(2));
    overrideBesideACut(world, EAST, WEST);
    overrideBesideACut(world, EAST, WEST);

    world.heal();
    world.directory().forEach(Node::start);
    awaitNewEra(world, backup, Region.ALL);

    assertThat(lateDenials(world)).containsExactly("lock principal:" + BOB);
  }

  @InWorlds
  void anOverrideThatLosesTheLastAdminsNewKeyTakesItFromAWitness(long seed) {
    var world = World.threeRegions(seed);
    JobKey old = Population.keyOf("admin");
    JobKey key = JobKey.generate("admin", world.scheduler().random());

    loseByAnOverride(
        world, () -> world.region(WEST).apply(new Edit.PutKeys("admin", List.of(key.stored()))));

    for (Server server : world.servers()) {
      assertThat(server.signIn(key).await()).isEqualTo(SIGNED_IN);
      assertThat(server.signIn(old).await()).isEqualTo(BAD_CREDENTIALS);
      assertThat(server.view().marks().isRevokedForGood(old.subject())).isTrue();
    }
  }

  @InWorlds
  void oneThatLosesTheLastAdminsUnlockAddsANewAdminAndNamesTheLock(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    west.apply(new Edit.PutPrincipal(new Principal(DEPLOY, Principal.Kind.JOB, List.of(), true)));
    long lock = west.lock(Subject.principal(DEPLOY));
    world.runFor(ofSeconds(2));

    loseByAnOverride(
        world,
        () -> {
          assertThat(west.unlock(Subject.principal(DEPLOY), lock)).isEqualTo(SAVED);
          assertThat(west.apply(new Edit.RemovePrincipal("admin"))).isEqualTo(SAVED);
        });
    world.runFor(ofSeconds(2));

    assertThat(west.trySignIn(DEPLOY)).isEqualTo(LOCKED);
    assertThat(lateDenials(world))
        .anyMatch(it -> it.startsWith("keep the lock on principal:" + DEPLOY));
    assertThat(world.directory().stream().flatMap(it -> it.rescueKeys.stream()))
        .singleElement()
        .matches(key -> west.server().signIn(key).await() == SIGNED_IN)
        .matches(key -> west.server().view().estate().isAdmin(key.subject().principal()));
  }

  /** Only the leader that proposed a step writes its record, and only from memory. */
  @KnownIssue
  @Test
  void aStepAfterAnOverrideIsAuditedThoughItsLeaderDies() {
    var world = World.threeRegions(1);
    loseByAnOverride(world, () -> {});
    world.runFor(ofSeconds(10));
    Member leader = world.leaderOf(world.directory());
    Region home = leader.region();
    Client client = world.region(home);
    home.others().forEach(far -> world.network().setExtraDelay(far.number(), home.number(), 300));
    var lock = new Mark(Mark.Kind.LOCK, Subject.principal(BOB), 0);
    new DirectoryClient(client.server().around())
        .deny(new AuditedDenials(0, 0, List.of(lock), List.of(), List.of(), false));
    world.runFor(ofMillis(200));
    leader.kill();
    home.others().forEach(far -> world.network().setExtraDelay(far.number(), home.number(), 0));
    world.runUntil(() -> client.server().view().marks().lockOn(lock.subject()) != 0);
    world.runFor(ofSeconds(10));

    assertThat(lateDenials(world)).contains("lock principal:" + BOB);
  }

  /** The directory goes back to the one disk of the west, as it was before the changes. */
  private static void loseByAnOverride(World world, Runnable changes) {
    var backup = at(world, EAST).backUp();
    Member survivor = world.directory().getFirst();
    survivor.backUp();
    changes.run();
    world.runFor(ofSeconds(2));
    survivor.rollBack();
    world.directory().subList(1, 3).forEach(Member::wipe);
    survivor.startWithOverride();
    world.directory().forEach(Node::start);
    awaitNewEra(world, backup, Region.ALL);
  }

  @InWorlds
  void theUnknownPeriodIsInTheWitnessesTime(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    long lostAtMs = world.scheduler().wallMs();
    world.directory().forEach(Member::wipe);
    world.servers(EAST).getFirst().machine().setClockError(7_200_000);

    var heard = at(world, EAST).restore(backup, world.directory());

    assertThat(heard)
        .allSatisfy(
            it -> assertThat(it.completeUntilMs()).isBetween(lostAtMs - 3000, lostAtMs + 500));
  }

  @InWorlds
  void crashesAndCutsDuringItsReturnLiftNothing(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    leaveOnlyWestKnowing(world, () -> takeAway(world.region(WEST)));
    at(world, EAST).restore(backup, world.directory());
    failIfEverLifted(world.servers(WEST));
    var dice = world.scheduler();
    List<Member> members =
        Stream.concat(world.directory().stream(), world.witness(WEST).stream()).toList();

    for (int fault = 0; fault < 30; fault++) {
      world.heal();
      dice.runFor(dice.between(0, 1200));
      members.get((int) dice.between(0, members.size() - 1)).restart();
      if (dice.oneIn(2)) {
        world.cutOff(Region.ALL.get((int) dice.between(0, 2)));
        dice.runFor(dice.between(0, 1200));
      }
    }
    world.heal();
    awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(10));

    assertTakenAway(world);
  }

  @InWorlds
  void aRegionThatMissedTwoRestoresStillBringsItsDenialsBack(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    leaveOnlyWestKnowing(world, () -> takeAway(world.region(WEST)));
    at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    var second = at(world, EAST).backUp();
    world.directory().forEach(Member::wipe);
    at(world, EAST).restore(second, world.directory());
    awaitNewEra(world, second, WEST.others());
    failIfEverLifted(world.servers(WEST));

    world.heal();
    world.runFor(ofSeconds(10));

    assertTakenAway(world);
  }

  @InWorlds
  void oneThatWasMerelyBehindThroughTwoRestoresBringsNothingBack(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    long lock = west.lock(Subject.principal(DEPLOY));
    world.runFor(ofSeconds(2));
    cutOffEast(world);
    assertThat(west.unlock(Subject.principal(DEPLOY), lock)).isEqualTo(SAVED);
    assertThat(west.apply(regrouped(ROUTER))).isEqualTo(SAVED);
    for (int restores = 0; restores < 2; restores++) {
      var backup = at(world, WEST).backUp();
      world.directory().forEach(Member::wipe);
      at(world, WEST).restore(backup, world.directory());
      awaitNewEra(world, backup, EAST.others());
    }

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(lateDenials(world)).isEmpty();
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(SIGNED_IN);
  }

  /** With a gap, the backup is from before what the server had when its store went down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLockThatOnlyAServersFolderHasIsRestored(boolean hasAGap) {
    var world = World.threeRegions(1);
    var backup = at(world, EAST).backUp();
    if (hasAGap) {
      assertThat(world.region(EAST).apply(regrouped(ROUTER))).isEqualTo(SAVED);
    }
    world.runFor(ofSeconds(2));
    world.witness(WEST).forEach(Member::kill);
    world.runFor(ofSeconds(6));
    Subject job = Subject.principal(BACKUP);
    world.region(EAST).lock(job);
    world.runFor(ofSeconds(3));
    var folder = world.servers(WEST).getFirst();
    assertThat(folder.view().marks().lockOn(job)).isZero();
    world.directory().forEach(Member::wipe);

    var restored = at(world, EAST).restoreAlone(backup, world.directory(), folder);

    assertThat(restored.marks().lockOn(job)).isNotZero();
  }

  @InWorlds
  void aWitnessBringsBackTheFeatureLevelThatARestoreLost(long seed) {
    var world = new World(new Scheduler(seed), Settings.parse(Map.of()), new Tally());
    world.foundAt(Feature.BACKUPS.level());
    world.boot();
    world.runFor(ofSeconds(10));
    var backup = at(world, EAST).backUp();
    world.region(WEST).server().upgrade().awaitYes();
    assertThat(world.region(WEST).apply(regrouped(ROUTER))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::wipe);

    at(world, EAST).restoreAlone(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);

    assertThat(lateDenials(world)).containsExactly("lock device:" + ROUTER.name());
  }

  @InWorlds
  void aRecordThatOnlyTheCutRegionSawNarrowedAllowsNothingUnlessItWasAppliedAgain(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    var spare = new Grant("spare", List.of("nobody"), List.of("*"), GRANT.role());
    assertThat(east.apply(new Edit.PutGrant(spare))).isEqualTo(SAVED);
    var backup = at(world, EAST).backUp();
    var role = new Edit.PutRole(new Role(GRANT.role(), 1, List.of(new Role.Rule(true, "show.*"))));
    var narrowed = new Grant(GRANT.name(), List.of("noc"), List.of("*"), GRANT.role());
    leaveOnlyWestKnowing(
        world,
        () -> {
          var outcome =
              world
                  .region(WEST)
                  .apply(role, new Edit.PutGrant(narrowed), inNoc(BACKUP), inNoc(DEPLOY));
          assertThat(outcome).isEqualTo(SAVED);
        });
    at(world, EAST).restore(backup, world.directory());
    vouchForCentral(world);
    awaitNewEra(world, backup, WEST.others());
    assertThat(east.apply(role, inNoc(BACKUP))).isEqualTo(SAVED);

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(lateDenials(world))
        .containsExactly("remove grant:" + GRANT.name(), "lock principal:" + DEPLOY);
    assertThat(east.tryMint(east.signIn(MONITOR), ROUTER)).isEqualTo(NO_ROLE);
  }

  @InWorlds
  void anAdminsUnlockOutlastsTheNextRegionThatKnowsTheSameLock(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    cutOffEast(world);
    world.region(WEST).lock(Subject.principal(BOB));
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::wipe);
    at(world, EAST).restore(backup, world.directory());
    world.heal();
    world.cutOff(CENTRAL);
    awaitNewEra(world, backup, CENTRAL.others());
    assertThat(world.region(EAST).trySignIn(BOB)).isEqualTo(LOCKED);
    assertThat(world.region(EAST).unlock(Subject.principal(BOB), 0)).isEqualTo(SAVED);

    world.heal();
    world.runFor(ofSeconds(60));

    assertThat(world.region(CENTRAL).trySignIn(BOB)).isEqualTo(SIGNED_IN);
  }

  @InWorlds
  void aMemberOfTheLostDirectoryThatTurnsUpIsRefilled(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    List<Member> lost = world.directory().subList(1, 3);
    cutOffEast(world);
    takeAway(world.region(WEST));
    world.runFor(ofSeconds(2));
    lost.forEach(Member::wipe);
    at(world, EAST).restore(backup, lost);
    failIfEverLifted(world.servers(WEST));

    world.heal();
    awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(10));

    assertThat(world.directory()).allMatch(Member::isReady);
    assertTakenAway(world);
  }

  @InWorlds
  void aLocalLockFromWhileTheDirectoryWasLostStaysLocal(long seed) {
    var world = World.threeRegions(seed);
    var backup = at(world, EAST).backUp();
    world.directory().forEach(Member::wipe);
    world.runFor(ofSeconds(10));
    var author = new SignIn("admin", 2, 0, backup.view().index(), Long.MAX_VALUE);
    var lock = world.history().lockHere(Subject.principal(DEPLOY), author, WEST);
    lock.sendTo(world.region(WEST).server()).awaitYes();

    at(world, EAST).restore(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(10));

    assertThat(world.region(WEST).trySignIn(DEPLOY)).isEqualTo(LOCKED);
    assertThat(world.region(EAST).trySignIn(DEPLOY)).isEqualTo(SIGNED_IN);
  }

  @InWorlds
  void withNoSurvivorTheBackupAloneServes(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(WEST).logIn(BACKUP, SWITCH);
    takeAway(world.region(WEST));
    var backup = at(world, EAST).backUp();
    world.nodes().forEach(Node::kill);
    world.directory().forEach(Member::wipe);
    world.servers().forEach(Node::start);

    var heard = at(world, EAST).restore(backup, world.directory());
    shards(world).forEach(LostDirectoryTest::rebuildEmpty);
    awaitNewEra(world, backup, Region.ALL);

    assertThat(heard).extracting(Survivors.Testimony::index).containsOnly(0L);
    assertTakenAway(world);
    assertThat(world.region(WEST).logIn(BACKUP, SWITCH).run("show version")).isEqualTo(PERMITTED);
    assertStaysDead(shell, world.region(WEST), SWITCH);
  }

  @InWorlds
  void aShellUnderALostMoveStaysDeadWhenTheOldRecordIsUnlocked(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    var revoked = revokeAShellAndLoseItsMoves(world, switchIn(CENTRAL));

    assertThat(east.unlock(Subject.device(SWITCH.name()), 0)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(east.logIn(BACKUP, SWITCH).run("show version")).isEqualTo(PERMITTED);
    assertStaysDead(revoked, east, SWITCH);
  }

  @InWorlds
  void aShellUnderTwoLostMovesStaysDeadWhenTheLastIsAppliedAgain(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    Device last = switchIn(CENTRAL);
    var revoked = revokeAShellAndLoseItsMoves(world, switchIn(EAST), last);

    assertThat(east.apply(new Edit.PutDevice(last))).isEqualTo(SAVED);
    assertThat(east.unlock(Subject.device(SWITCH.name()), 0)).isEqualTo(SAVED);
    world.runFor(ofSeconds(5));

    assertThat(east.logIn(BACKUP, last).run("show version")).isEqualTo(PERMITTED);
    assertStaysDead(revoked, east, last);
  }

  @InWorlds
  void aMoveThatTheRestoreKeepsNeedsNoCloseOfItsDevice(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    var backup = at(world, EAST).backUp();
    assertThat(east.apply(new Edit.PutDevice(switchIn(CENTRAL)))).isEqualTo(SAVED);
    world.runFor(ofSeconds(5));
    world.directory().forEach(Member::wipe);

    at(world, EAST).restore(backup, world.directory());
    awaitNewEra(world, backup, Region.ALL);

    assertOnlyTheEraRetiresThePlainName(east, switchIn(CENTRAL));
  }

  private static void assertStaysDead(Shell revoked, Client client, Device record) {
    assertThat(client.connectAs(revoked.name(), client.signIn(BACKUP), record).redeem())
        .isEqualTo(BARRED);
    assertThat(client.run(revoked, "show version")).isIn(REVOKED, BARRED, NO_LOGIN);
  }

  private static void assertOnlyTheEraRetiresThePlainName(Client client, Device record) {
    assertThat(client.connectAs(BACKUP, client.signIn(BACKUP), record).redeem()).isEqualTo(BARRED);
    assertThat(Close.ofTheEra(client.server())).isEqualTo(SAVED);
    assertThat(client.connectAs(BACKUP, client.signIn(BACKUP), record).redeem())
        .isEqualTo(ACCEPTED);
  }

  /** The restore reaches no witness, so it has only the backup. */
  private static Shell revokeAShellAndLoseItsMoves(World world, Device... moves) {
    var east = world.region(EAST);
    var backup = at(world, EAST).backUp();
    for (Device move : moves) {
      assertThat(east.apply(new Edit.PutDevice(move))).isEqualTo(SAVED);
      world.runFor(ofSeconds(5));
    }
    Shell shell = east.open(east.connectAs(BACKUP, east.signIn(BACKUP), moves[moves.length - 1]));
    assertThat(east.revoke(shell)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::wipe);
    shards(world).forEach(shard -> shard.forEach(Node::kill));
    at(world, EAST).restore(backup, world.directory());
    shards(world).forEach(shard -> shard.forEach(Node::start));
    awaitNewEra(world, backup, Region.ALL);
    return shell;
  }

  /** Nobody gets a token with a sign-in of the new era, but a job can sign in at the cut region. */
  private static void assertOnlyAliceIsDoubted(Client cut, Client restored) {
    var alice = restored.signIn(ALICE);
    var bob = restored.signIn(BOB);

    assertThat(cut.server().view().againstUse(alice.signIn(), 0)).isEqualTo(Refusal.NO_LEASE);
    assertThat(cut.server().view().againstUse(bob.signIn(), 0)).isNull();
    assertThat(List.of(alice, bob)).allMatch(it -> cut.tryMint(it, ROUTER) == NO_LEASE);
    assertThat(cut.logIn(MONITOR, ROUTER).run("show version")).isEqualTo(PERMITTED);
  }

  private static Device switchIn(Region region) {
    return Population.device(SWITCH.name(), SWITCH.prefix(), region, SWITCH.platform());
  }

  private static void takeAway(Client admin) {
    admin.lock(Subject.principal(DEPLOY));
    admin.lock(Subject.device(LOCKED_DEVICE.name()));
    assertThat(admin.revoke(OLD_KEY)).isEqualTo(SAVED);
    var outcome =
        admin.apply(
            new Edit.RemovePrincipal(REMOVED_JOB), new Edit.RemoveDevice(REMOVED_DEVICE.name()));
    assertThat(outcome).isEqualTo(SAVED);
  }

  private static void assertTakenAway(World world) {
    for (Region region : Region.ALL) {
      Client client = world.region(region);
      assertThat(client.trySignIn(DEPLOY)).isEqualTo(LOCKED);
      assertThat(client.trySignIn(REKEYED_JOB)).isEqualTo(REVOKED);
      assertThat(client.trySignIn(REMOVED_JOB)).isEqualTo(BAD_CREDENTIALS);
      var good = client.signIn(MONITOR);
      assertThat(client.tryMint(good, LOCKED_DEVICE)).isEqualTo(DEVICE_LOCKED);
      assertThat(client.logIn(good, ROUTER).run("show version")).isEqualTo(PERMITTED);
      assertThat(hasAllDenials(client.server().view())).isTrue();
    }
  }

  /** Looks after each of their steps. */
  private static void failIfEverLifted(List<Server> servers) {
    servers.forEach(
        server -> server.afterEachStep(it -> assertThat(hasAllDenials(it.view())).isTrue()));
  }

  private static boolean hasAllDenials(View view) {
    return view.marks().lockOn(Subject.principal(DEPLOY)) != 0
        && view.marks().lockOn(Subject.device(LOCKED_DEVICE.name())) != 0
        && view.marks().isRevokedForGood(OLD_KEY)
        && view.estate().accounts().get(REMOVED_JOB) == null
        && (view.estate().devices().get(REMOVED_DEVICE.name()) == null
            || view.marks().lockOn(Subject.device(REMOVED_DEVICE.name())) != 0);
  }

  /**
   * East is cut off while the change is saved. Then the directory is lost, and with it all of
   * central's stores. West, which alone knows of the change, is cut off in its turn.
   */
  private static void leaveOnlyWestKnowing(World world, Runnable change) {
    cutOffEast(world);
    change.run();
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::wipe);
    rebuildBesideACut(world, CENTRAL, WEST);
  }

  static void rebuildBesideACut(World world, Region lost, Region cut) {
    world.nodes(lost).forEach(Node::kill);
    world.servers(lost).forEach(server -> server.snapshots().files.clear());
    world.network().loseWhatWaits();
    world.heal();
    world.cutOff(cut);
    for (List<Member> shard : shards(world)) {
      if (shard.getFirst().region() == lost) {
        rebuildEmpty(shard);
      }
    }
    world.servers(lost).forEach(Node::start);
  }

  /** Returns once the other two have a leader. */
  private static void cutOffEast(World world) {
    world.cutOff(EAST);
    world.leaderOf(world.directory().subList(0, EAST.number()));
  }

  /** Its promise record went with its witness, and it cannot ask west. */
  private static void vouchForCentral(World world) {
    vouchFor(world, CENTRAL);
  }

  private static void vouchFor(World world, Region region) {
    Member member = world.directory().get(region.number());
    world.runUntil(() -> member.status().waitingFor().orElse("").contains("latchkey vouch"));
    member.vouchForDisk();
  }

  static List<List<Member>> shards(World world) {
    return world.groups().subList(1, world.groups().size());
  }

  static void rebuildEmpty(List<Member> shard) {
    shard.forEach(Member::cutPower);
    shard.forEach(Member::wipe);
    shard.getFirst().startWithOverride();
    shard.forEach(Node::start);
  }

  private static Edit regrouped(Device it) {
    return new Edit.PutDevice(
        new Device(
            it.name(),
            it.prefix(),
            it.platform(),
            it.region(),
            List.of("moved"),
            it.sealedSecrets(),
            it.requiresMessageAuthenticator(),
            it.disconnectPort(),
            it.noFallback()));
  }

  private static Edit inNoc(String job) {
    return new Edit.PutPrincipal(new Principal(job, Principal.Kind.JOB, List.of("noc"), false));
  }

  private static Recovery at(World world, Region region) {
    return new Recovery(world.servers(region).getFirst());
  }

  static void awaitNewEra(World world, Backup.Contents backup, List<Region> regions) {
    awaitEraAfter(world, Eras.of(backup.view().index()), regions);
  }

  private static void awaitEraAfter(World world, long old, List<Region> regions) {
    world.runUntil(
        () ->
            regions.stream()
                .flatMap(region -> world.servers(region).stream())
                .allMatch(it -> it.isInTouch() && Eras.of(it.view().index()) > old));
  }

  private static List<String> lateDenials(World world) {
    return world.directory().stream().flatMap(member -> member.lateDenials().stream()).toList();
  }
}
