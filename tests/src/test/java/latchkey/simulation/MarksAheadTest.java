package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.NO_ROLE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.RULE;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.GRANT;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.directory.LockOrigins;
import latchkey.directory.NoticedDenials;
import latchkey.feed.Backup;
import latchkey.feed.Mirror;
import latchkey.model.Prefix;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.Platforms;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.Broker;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Drainage;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.OnCall;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.LoginQuery;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 and P10 while a healed region fetches bulk edits over a thin link. */
class MarksAheadTest {
  private static final String COMMAND = "show version";

  /** The edits take 20 s at this rate. */
  private static final int BYTES_PER_MS = 250;

  private static final int EDITS = 25;

  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);
  private final Client east = world.region(EAST);

  @Test
  void aMarkBehindTheEditsEndsItsOwnLoginAndNoOtherLine() {
    var signIn = west.signIn(BACKUP);
    Shell revoked = west.logIn(signIn, ROUTER);
    Shell good = west.logIn(signIn, ROUTER);
    Shell unspent = west.connect(signIn, ROUTER);
    Shell revokedPlain = west.open(west.connectAs(BACKUP, signIn, SWITCH));
    Shell plain = west.open(west.connectAs(BACKUP, signIn, SWITCH));

    healAfter(
        () ->
            List.of(revoked, revokedPlain, unspent)
                .forEach(it -> assertThat(east.revoke(it)).isEqualTo(SAVED)));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(revokedPlain.run(COMMAND)).isEqualTo(BARRED);
    assertThat(plain.run(COMMAND)).isEqualTo(BARRED);
    assertThat(unspent.redeem()).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.logIn(signIn, Population.device(WEST, Platform.EOS)).run(COMMAND))
        .isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void marksThatAreSavedMeanwhileHoldWithinTwoSeconds() {
    var signIn = west.signIn(BACKUP);
    Shell shell = west.logIn(signIn, ROUTER);
    Shell onTheSwitch = west.logIn(MONITOR, SWITCH);
    Subject key = Population.keyOf(DEPLOY).subject();
    healAfter(() -> assertThat(east.unlock(key, east.lock(key))).isEqualTo(SAVED));

    east.lock(Subject.principal(BACKUP));
    east.lock(Subject.device(SWITCH.name()));
    world.runFor(ofSeconds(2));

    assertThat(shell.run(COMMAND)).isEqualTo(LOCKED);
    assertThat(west.tryMint(signIn, ROUTER)).isEqualTo(LOCKED);
    assertThat(west.trySignIn(BACKUP)).isEqualTo(LOCKED);
    assertThat(onTheSwitch.run(COMMAND)).isEqualTo(DEVICE_LOCKED);
    assertThat(west.tryMint(west.signIn(DEPLOY), SWITCH)).isEqualTo(DEVICE_LOCKED);
    assertStillBehind();
  }

  @Test
  void soDoEditsThatTakeRightsAway() {
    Device core = ROUTER.withGroups(List.of("core"));
    Device edge = SWITCH.withGroups(List.of("core"));
    var grant = new Grant(GRANT.name(), List.of("*"), List.of("core"), GRANT.role());
    east.apply(new Edit.PutDevice(core), new Edit.PutDevice(edge), new Edit.PutGrant(grant));
    world.runFor(ofSeconds(1));
    Shell kept = west.logIn(MONITOR, core);
    Shell regrouped = west.logIn(MONITOR, edge);
    Shell removed = west.logIn(DEPLOY, core);
    var narrower = new Role(GRANT.role(), 15, List.of(new Role.Rule(true, "show .*")));

    healAfter(
        () ->
            east.apply(
                new Edit.PutRole(narrower),
                new Edit.PutDevice(SWITCH),
                new Edit.RemovePrincipal(DEPLOY)));

    assertThat(kept.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(kept.run("configure")).isEqualTo(RULE);
    assertThat(regrouped.run(COMMAND)).isEqualTo(NO_ROLE);
    assertThat(removed.run(COMMAND)).isEqualTo(REVOKED);
    assertStillBehind();
  }

  @Test
  void aDeviceThatLosesAnotherGroupKeepsItsShells() {
    Device both = ROUTER.withGroups(List.of("core", "edge"));
    var grant = new Grant(GRANT.name(), List.of("*"), List.of("core"), GRANT.role());
    east.apply(new Edit.PutDevice(both), new Edit.PutGrant(grant));
    world.runFor(ofSeconds(1));
    Shell kept = west.logIn(MONITOR, both);

    healAfter(() -> east.apply(new Edit.PutDevice(ROUTER.withGroups(List.of("core")))));

    assertThat(kept.run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void aBoxThatIsRenamedAndThenLockedRunsNothingUnderItsOldName() {
    Shell shell = west.logIn(BACKUP, ROUTER);
    Device renamed = Population.device("renamed", ROUTER.prefix(), WEST, Platform.IOS);

    healAfter(
        () -> {
          east.apply(new Edit.RemoveDevice(ROUTER.name()), new Edit.PutDevice(renamed));
          east.lock(Subject.device(renamed.name()));
        });

    assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
    assertThat(west.logIn(BACKUP, SWITCH).run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void aSecondCutAndRestartsLiftNoMarkThatCameAhead() {
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    healAfter(() -> east.revoke(BACKUP));
    world.cutOff(WEST);
    world.runFor(ofSeconds(60));

    for (Member member : world.witness(WEST)) {
      member.kill();
      member.wipe();
      member.start();
      world.runUntil(member::isReady);
    }
    west.server().restart();
    world.runFor(ofSeconds(8));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.logIn(BACKUP, ROUTER).run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void aCatchUpThatNeedsAnImageEndsAndDeniesNothing() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    healAfter(() -> saveEdits(EDITS));

    for (int second = 0; second < 90 && isBehind(); second++) {
      assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
      world.runFor(ofSeconds(1));
    }

    assertThat(isBehind()).isFalse();
  }

  @Test
  void aBackupHasTheMarksThatCameAheadAndClaimsNoTimeAfterThem() {
    long cutAtMs = world.scheduler().wallMs();
    healAfter(this::takeAway);

    Backup.Contents backup = new Recovery(west.server()).backUp();
    assertStillBehind();
    var mirror = new Mirror();
    mirror.jumpTo(backup.view());
    backup.ahead().forEach(mirror::accept);

    assertThat(backup.heading().timeMs()).isBetween(cutAtMs - 2000, cutAtMs + 500);
    assertThat(
            new NoticedDenials(mirror.knowledge(LocalLocks.NONE))
                .addTo(mirror, mirror.index(), new LockOrigins()))
        .containsExactlyInAnyOrder(
            "lock principal:" + BACKUP,
            "revoke " + Population.keyOf(DEPLOY).subject().id(),
            "lock device:" + SWITCH.name());
  }

  @Test
  void aWitnessHandsItsNoticesToADirectoryThatWasRestoredWithoutThem() {
    Backup.Contents backup = new Recovery(west.server()).backUp();
    healAfter(this::takeAway);
    world.directory().forEach(Member::wipe);
    for (var far : WEST.others()) {
      List<Member> witness = world.witness(far);
      world.servers(far).forEach(Server::kill);
      witness.forEach(Member::wipe);
      witness.getFirst().startWithOverride();
      witness.stream().skip(1).forEach(Member::start);
    }
    world.runFor(ofSeconds(30));
    assertStillBehind();

    new Recovery(west.server()).restoreAlone(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, List.of(WEST));

    assertThat(west.trySignIn(BACKUP)).isEqualTo(LOCKED);
    assertThat(west.trySignIn(DEPLOY)).isEqualTo(REVOKED);
    assertThat(west.trySignIn(MONITOR)).isEqualTo(Outcome.SIGNED_IN);
  }

  @Test
  void aRevokedAdminTakesNoLocalLock() {
    SignIn admin = Population.adminSignIn();
    healAfter(() -> east.revoke(admin.subject()));

    var lock = world.history().lockHere(Subject.principal(BACKUP), admin, WEST);

    assertThat(lock.sendTo(west.server()).await()).isEqualTo(REVOKED);
    assertStillBehind();
  }

  @Test
  void aMarkOnOneSignInRetiresThePlainNameAndShowsInListings() {
    var signIn = west.signIn(BACKUP);
    west.logIn(signIn, ROUTER);
    healAfter(() -> east.revoke(signIn.signIn().subject()));

    Broker broker = west.server().broker();
    var home = world.layout().homeOf(ROUTER);
    var page = broker.roster().list(home, new LoginQuery(BACKUP, "", false, false), 0, 0, 10);
    world.runUntil(page::isDone);

    assertThat(page.join().logins()).singleElement().matches(LoginPage.Listed::revoked);
    assertThat(broker.knowledge().isPlainRetired(BACKUP, SWITCH.name())).isTrue();
    assertThat(broker.knowledge().isPlainRetired(MONITOR, SWITCH.name())).isFalse();
    assertStillBehind();
  }

  @Test
  void aGrantThatFollowsItsDevicesIntoANewGroupDeniesNothing() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    var grant = new Grant(GRANT.name(), List.of("*"), List.of("new"), GRANT.role());
    var groups = Stream.concat(ROUTER.groups().stream(), Stream.of("new")).toList();

    healAfter(
        () -> east.apply(new Edit.PutDevice(ROUTER.withGroups(groups)), new Edit.PutGrant(grant)));

    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void marksGoAheadOfAnEditOfAPlatform() {
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    PlatformProfile own = Platforms.SHIPPED.of(ROUTER);

    healAfter(
        () -> {
          assertThat(east.apply(new Edit.PutPlatform(own))).isEqualTo(SAVED);
          east.revoke(BACKUP);
        });

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void aYesThatAllowedForTheNoticesIsKeptUntilTheNextOneAboutItsUser() {
    var signIn = west.signIn(BACKUP);
    Shell revoked = west.logIn(signIn, ROUTER);
    Shell good = west.logIn(signIn, ROUTER);
    healAfter(() -> east.revoke(revoked));
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);

    world.homeOf(ROUTER).forEach(Member::kill);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    world.homeOf(ROUTER).forEach(Member::start);
    east.revoke(good);
    world.runFor(ofSeconds(4));

    assertThat(good.run(COMMAND)).isEqualTo(REVOKED);
    assertStillBehind();
  }

  @Test
  void marksGoAheadOfADrain() {
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    thinTheLink();
    saveEdits(0);

    new Drainage(east.server()).order(CENTRAL, EAST, false).awaitYes();
    assertThat(east.server().view().drains().all()).isNotEmpty();
    east.revoke(BACKUP);
    world.runFor(ofSeconds(2));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void onlyTheBoxThatLeavesANetworkWaitsForItsEdit() {
    Device ring = Population.network(WEST, Platform.IOS);
    Box leaving = world.history().box(ring, 1);
    var signIn = west.signIn(MONITOR);
    Shell moved = west.open(west.connect(signIn, ring, leaving, "tty1"));
    Shell kept = west.open(west.connect(signIn, ring, world.history().box(ring, 2), "tty1"));
    Device own = Population.device("own", Prefix.of(leaving.address()), WEST, Platform.IOS);

    healAfter(
        () -> {
          east.apply(new Edit.PutDevice(own));
          east.lock(Subject.device(own.name()));
        });

    assertThat(kept.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(moved.run(COMMAND)).isNotEqualTo(PERMITTED);
    assertStillBehind();
  }

  @Test
  void otherRegionsStillServeItsShellsAndNoDeadTokenIsGivenOut() {
    Shell shell = west.logIn(MONITOR, ROUTER);

    healAfter(() -> east.revoke(Subject.device(SWITCH.name())));

    assertThat(east.run(shell, COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.tryMint(west.signIn(MONITOR), SWITCH)).isEqualTo(Outcome.NO_STORE);
    assertStillBehind();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnlockThatCameAheadHolds(boolean isLockedAgain) {
    Subject job = Subject.principal(BACKUP);
    var old = west.signIn(BACKUP);
    long lock = east.lock(job);
    world.runFor(ofSeconds(2));
    healAfter(() -> assertThat(east.unlock(job, lock)).isEqualTo(SAVED));

    var signIn = west.signIn(BACKUP);
    Shell shell = west.logIn(signIn, ROUTER);
    Shell lookingUp = west.connect(signIn, Population.device(WEST, Platform.LINUX));
    if (isLockedAgain) {
      east.lock(job);
      world.runFor(ofSeconds(2));
    }

    Outcome expected = isLockedAgain ? LOCKED : PERMITTED;
    assertThat(shell.run(COMMAND)).isEqualTo(expected);
    assertThat(lookingUp.execAt(west.server()).await()).isEqualTo(expected);
    assertThat(west.tryMint(old, ROUTER)).isEqualTo(isLockedAgain ? LOCKED : REVOKED);
    assertStillBehind();
  }

  @KnownIssue
  @Test
  void aRenamedDeviceNeedNotWaitForItsEdit() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    Device renamed = Population.device("renamed", ROUTER.prefix(), WEST, Platform.IOS);

    healAfter(() -> east.apply(new Edit.RemoveDevice(ROUTER.name()), new Edit.PutDevice(renamed)));

    assertThat(shell.run(COMMAND)).isNotEqualTo(Outcome.NO_STORE);
  }

  @Test
  void aDeviceThatMovesIsNotTakenToHaveNoFallback() {
    Device strict = strictDeviceOn(Platform.IOS);
    assertThat(east.apply(new Edit.PutDevice(strict))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(west.server().broker().authorizer().hasNoFallback(strict)).isTrue();

    healAfter(() -> east.apply(new Edit.PutDevice(strictDeviceOn(Platform.EOS).withAFallback())));

    assertThat(west.server().view().estate().devices().get("strict")).isEqualTo(strict);
    assertThat(west.server().broker().authorizer().hasNoFallback(strict)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatGainsAnAddressWaitsOnlyIfThatHasAPast(boolean hasAPast) {
    Shell shell = west.logIn(MONITOR, ROUTER);
    Prefix gained = Prefix.parse("192.0.2.78");
    if (hasAPast) {
      east.apply(new Edit.PutDevice(Population.device("former", gained, WEST, Platform.IOS)));
      east.lock(Subject.device("former"));
      east.apply(new Edit.RemoveDevice("former"));
      world.runFor(ofSeconds(2));
    }
    var widened =
        new Device(
            ROUTER.name(),
            ROUTER.prefix(),
            ROUTER.platform(),
            ROUTER.region(),
            ROUTER.groups(),
            ROUTER.sealedSecrets(),
            ROUTER.requiresMessageAuthenticator(),
            ROUTER.disconnectPort(),
            ROUTER.noFallback(),
            List.of(gained),
            "");

    healAfter(() -> assertThat(east.apply(new Edit.PutDevice(widened))).isEqualTo(SAVED));

    assertThat(shell.run(COMMAND)).isEqualTo(hasAPast ? Outcome.NO_STORE : PERMITTED);
    assertStillBehind();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesThatComeUnaskedBindOnlyARegionThatStoodStill(boolean stoodStill) {
    Shell shell = west.logIn(MONITOR, ROUTER);
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(5));
    if (stoodStill) {
      world.nodes(WEST).forEach(it -> it.process().pause());
    } else {
      WEST.others().forEach(far -> world.network().cut(WEST.number(), far.number()));
    }
    world.runFor(ofSeconds(5));
    ImagesTest.saveABulkyEdit(world, EAST, 0);
    assertThat(east.apply(new Edit.RemoveDevice(ROUTER.name()))).isEqualTo(SAVED);
    world.runFor(ofSeconds(3));

    world.cutOff(WEST);
    world.nodes(WEST).forEach(it -> it.process().resume());
    world.runFor(ofSeconds(10));

    assertThat(shell.run(COMMAND)).isEqualTo(stoodStill ? Outcome.NO_STORE : PERMITTED);
  }

  private static Device strictDeviceOn(Platform platform) {
    return new Device(
        "strict",
        Prefix.parse("192.0.2.77"),
        platform,
        ROUTER.region(),
        List.of(),
        ROUTER.sealedSecrets(),
        true,
        0,
        true);
  }

  private void thinTheLink() {
    world.directory().get(WEST.number()).kill();
    WEST.others()
        .forEach(far -> world.network().setBulkRate(far.number(), WEST.number(), BYTES_PER_MS));
  }

  @Test
  void anEmergencysTokenNeedsNoOrdinaryRoleUnderThePlainName() {
    assertThat(west.apply(OnCall.edits().toArray(Edit[]::new))).isEqualTo(SAVED);
    assertThat(west.apply(new Edit.RemoveGrant(Population.GRANT.name()))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    healAfter(() -> east.lock(Subject.principal(BACKUP)));
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));

    var signedIn = new OnCall().signIn(west.server(), ALICE).awaitYes();
    Shell shell = west.connectAs(ALICE, signedIn, Population.device(WEST, Platform.JUNOS));

    assertThat(shell.login().redeemOverRadiusAt(west.server()).await()).isEqualTo(ACCEPTED);
    assertStillBehind();
  }

  private void takeAway() {
    east.lock(Subject.principal(BACKUP));
    east.revoke(Population.keyOf(DEPLOY).subject());
    east.apply(new Edit.RemoveDevice(SWITCH.name()));
  }

  /** Returns at P6's deadline. */
  private void healAfter(Runnable behindTheEdits) {
    world.cutOff(WEST);
    saveEdits(0);
    behindTheEdits.run();
    thinTheLink();
    world.heal();
    world.runFor(ofSeconds(10));
  }

  private void saveEdits(int first) {
    for (int edit = first; edit < first + EDITS; edit++) {
      Edit[] devices =
          IntStream.range(1000 * edit, 1000 * (edit + 1))
              .mapToObj(
                  n ->
                      new Edit.PutDevice(
                          Population.device(
                              "x".repeat(120) + n,
                              Prefix.ofIpv4((11 << 24) + n),
                              EAST,
                              Platform.EOS)))
              .toArray(Edit[]::new);
      assertThat(east.apply(devices)).isEqualTo(SAVED);
    }
  }

  private boolean isBehind() {
    return west.server().view().index() < east.server().view().index();
  }

  private void assertStillBehind() {
    assertThat(isBehind()).isTrue();
  }
}
