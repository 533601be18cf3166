package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BAD_CREDENTIALS;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.CONFLICT;
import static latchkey.simulation.world.Outcome.KEY_EXPIRED;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGN_IN_EXPIRED;
import static latchkey.simulation.world.Outcome.STALE;
import static latchkey.simulation.world.Outcome.WRONG_ADDRESS;
import static latchkey.simulation.world.Poller.ELSEWHERE;
import static latchkey.simulation.world.Poller.HOME;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.feed.ServiceRules;
import latchkey.model.Prefix;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Poller;
import latchkey.simulation.world.Poller.Password;
import latchkey.simulation.world.Poller.Visit;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's stored passwords, and the expiry of a job's key. */
class ServicesTest {
  private static final long LONG_MS = 3_600_000;

  private final World world = World.threeRegions(1, Map.of("staleness_ceiling", "60s"));
  private final Client west = world.region(WEST);
  private final Server server = west.server();
  private final Poller poller = new Poller(world);
  private final Password first = poller.newPassword(LONG_MS);
  private final Password second = poller.newPassword(LONG_MS);

  @Test
  void aPasswordWorksAgainAndAgainOnEveryPlatformButOnlyUnderItsNameAndFromItsAddresses() {
    give(first, second);

    for (Platform platform : Platform.FIRST_SIX) {
      Device device = Population.device(WEST, platform);
      var own = new Caller(first.secret().loginName().textOn(platform), "tty1", HOME);
      assertThat(poller.exec(server, device, own).await().isYes())
          .isEqualTo(platform.looksUpBeforeLogin());

      assertThat(List.of(logIn(first, device), logIn(first, device))).containsOnly(ACCEPTED);
      assertThat(poller.exec(server, device, own).await()).isEqualTo(PERMITTED);
      for (String from : List.of(ELSEWHERE, "", "console")) {
        assertThat(poller.logIn(server, first, device, from).login().await())
            .isEqualTo(WRONG_ADDRESS);
      }
      for (String name : List.of(Poller.NAME, BACKUP, second.secret().loginName().text())) {
        assertThat(
                poller.logIn(server, first, device, new Caller(name, "tty1", HOME)).login().await())
            .isEqualTo(BAD_CREDENTIALS);
      }
    }
    assertThat(logIn(poller.newPassword(LONG_MS), ROUTER)).isEqualTo(BAD_CREDENTIALS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removal", "key", "sign-in", "token"})
  void whateverRevokesOnePasswordsLoginEndsThatPasswordAndSparesTheOther(String how) {
    give(first, second);
    Visit old = open(first);
    SignIn signIn = ServiceRules.signInBy(Poller.NAME, first.stored(), 0, 0);
    long token = Minted.serialFor(signIn, SWITCH.name(), 1L << 40);

    switch (how) {
      case "removal" -> give(second);
      case "key" -> revoke(first.secret().subject());
      case "sign-in" -> revoke(signIn.subject());
      default -> revoke(new Minted(signIn, SWITCH.name(), token, 0).subject());
    }

    assertThat(poller.run(server, open(second)).await()).isEqualTo(PERMITTED);
    give(first, second);
    assertThat(List.of(logIn(first, SWITCH), poller.run(server, old).await()))
        .containsOnly(REVOKED);
  }

  @Test
  void revokingTheServiceEndsBothPasswordsAndNotTheNext() {
    give(first, second);
    Visit old = open(first);

    revoke(Subject.principal(Poller.NAME));

    assertThat(List.of(logIn(first, SWITCH), logIn(second, SWITCH))).containsOnly(REVOKED);
    Password next = poller.newPassword(LONG_MS);
    give(next);
    assertThat(poller.run(server, open(next)).await()).isEqualTo(PERMITTED);
    assertThat(poller.run(server, old).await()).isEqualTo(REVOKED);
  }

  @Test
  void aLockEndsItsPasswordsSoThatNoLoginRevivesAShell() {
    give(first);
    Visit old = open(first);

    long lock = west.lock(Subject.principal(Poller.NAME));
    world.runFor(ofSeconds(2));
    assertThat(List.of(logIn(first, SWITCH), poller.run(server, old).await())).containsOnly(LOCKED);

    west.unlock(Subject.principal(Poller.NAME), lock);
    world.runFor(ofSeconds(2));
    assertThat(List.of(logIn(first, SWITCH), poller.run(server, old).await()))
        .containsOnly(REVOKED);
    give(second);
    assertThat(poller.run(server, open(second)).await()).isEqualTo(PERMITTED);
    assertThat(poller.run(server, old).await()).isEqualTo(REVOKED);
  }

  @Test
  void aLockOnOnePasswordEndsItAndSparesTheOther() {
    give(first, second);
    Visit old = open(first);

    west.unlock(first.secret().subject(), west.lock(first.secret().subject()));
    world.runFor(ofSeconds(2));

    assertThat(List.of(logIn(first, SWITCH), poller.run(server, old).await()))
        .containsOnly(REVOKED);
    assertThat(poller.run(server, open(second)).await()).isEqualTo(PERMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachMarkOnADeviceGivesAPasswordAnotherNameThere(boolean isALock) {
    give(first);
    for (Platform platform : List.of(Platform.IOS, Platform.NXOS, Platform.LINUX)) {
      Device device = Population.device(WEST, platform);
      Subject subject = Subject.device(device.name());
      assertThat(logIn(first, device)).isEqualTo(ACCEPTED);
      var stopped = new ArrayList<>(List.of(poller.visits.getLast()));
      for (int round = 0; round < 2; round++) {
        if (isALock) {
          west.unlock(subject, west.lock(subject));
          world.runFor(ofSeconds(2));
        } else {
          revoke(subject);
        }
        for (Visit old : stopped) {
          assertThat(poller.logIn(server, first, device, old.caller()).login().await())
              .isEqualTo(BARRED);
        }

        var renamed = new Caller(poller.advised().textOn(platform), "tty1", HOME);
        assertThat(poller.exec(server, device, renamed).await().isYes())
            .isEqualTo(platform.looksUpBeforeLogin());
        Visit next = poller.logIn(server, first, device, renamed);
        next.login().awaitYes();
        assertThat(poller.run(server, next).await()).isEqualTo(PERMITTED);
        stopped.forEach(old -> assertThat(poller.run(server, old).await().isYes()).isFalse());
        stopped.add(next);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkOnADeviceFollowsItsBoxToAnotherRecord(boolean markedFirst) {
    give(first);
    Visit old = open(first);
    Device renamed = Population.device("renamed", SWITCH.prefix(), WEST, Platform.NXOS);
    Device moved = Population.device(SWITCH.name(), Prefix.parse("10.9.9.9"), WEST, Platform.NXOS);
    if (markedFirst) {
      revoke(Subject.device(SWITCH.name()));
    }
    assertThat(west.apply(new Edit.PutDevice(moved), new Edit.PutDevice(renamed))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    if (!markedFirst) {
      assertThat(logIn(first, renamed)).isEqualTo(ACCEPTED);
      revoke(Subject.device(SWITCH.name()));
    }

    assertThat(poller.run(server, old).await().isYes()).isFalse();
    assertThat(logIn(first, renamed)).isEqualTo(BARRED);
    poller
        .logIn(server, first, renamed, new Caller(poller.advised().text(), "tty1", HOME))
        .login()
        .awaitYes();
    assertThat(poller.run(server, old).await().isYes()).isFalse();
  }

  /** The restore hears no region, and they tell the directory of the mark only later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRestoreRevivesAShellWhileARegionMayKnowOfItsMark(boolean onTheDevice) {
    give(first, second);
    Visit old = open(first);
    var backup = new Recovery(server).backUp();
    revoke(onTheDevice ? Subject.device(SWITCH.name()) : first.secret().subject());
    world.directory().forEach(Member::wipe);

    new Recovery(server).restoreAlone(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(10));

    for (Password it : List.of(first, second)) {
      assertThat(logIn(it, ROUTER)).isEqualTo(LOCKED);
      Subject key = it.secret().subject();
      assertThat(west.unlock(key, server.view().marks().lockOn(key))).isEqualTo(SAVED);
    }
    world.runFor(ofSeconds(2));
    assertThat(logIn(first, SWITCH)).isEqualTo(onTheDevice ? BARRED : REVOKED);
    assertThat(poller.run(server, old).await().isYes()).isFalse();
    assertThat(logIn(second, ROUTER)).isEqualTo(ACCEPTED);
  }

  /** The west has neither the mark nor its audit record, and the east is cut off with both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnOverride(boolean onTheDevice) {
    give(first, second);
    Visit old = open(first);
    var backup = new Recovery(server).backUp();
    world.cutOff(WEST);
    Client east = world.region(EAST);
    world.runFor(ofSeconds(10));
    assertThat(east.revoke(onTheDevice ? Subject.device(SWITCH.name()) : first.secret().subject()))
        .isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::kill);
    world.directory().subList(1, 3).forEach(Member::wipe);
    LostDirectoryTest.rebuildBesideACut(world, CENTRAL, EAST);
    world.directory().subList(0, 2).forEach(Member::startWithOverride);
    LostDirectoryTest.awaitNewEra(world, backup, EAST.others());
    world.runFor(ofSeconds(10));

    assertThat(List.of(first, second)).map(it -> logIn(it, SWITCH)).containsOnly(LOCKED);
    assertThat(poller.run(server, old).await().isYes()).isFalse();

    world.heal();
    world.directory().getLast().start();
    world.runFor(ofSeconds(20));
    for (Password it : List.of(first, second)) {
      Subject key = it.secret().subject();
      assertThat(west.unlock(key, server.view().marks().lockOn(key))).isEqualTo(SAVED);
    }
    world.runFor(ofSeconds(2));
    assertThat(logIn(first, SWITCH)).isEqualTo(onTheDevice ? BARRED : REVOKED);
    assertThat(poller.run(server, old).await().isYes()).isFalse();
    assertThat(logIn(second, ROUTER)).isEqualTo(ACCEPTED);
  }

  @Test
  void aRestoreThatHearsEveryRegionLeavesAPasswordWorking() {
    give(first);
    var backup = new Recovery(server).backUp();
    world.directory().forEach(Member::wipe);

    new Recovery(server).restore(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, Region.ALL);
    world.runFor(ofSeconds(10));

    assertThat(poller.run(server, open(first)).await()).isEqualTo(PERMITTED);
  }

  @Test
  void aCutKeepsItUntilALocalLockItsExpiryOrTheCeiling() {
    Password brief = poller.newPassword(30_000);
    give(first, brief);
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    assertThat(logIn(brief, ROUTER)).isEqualTo(ACCEPTED);

    world.runFor(ofSeconds(25));
    assertThat(List.of(logIn(brief, ROUTER), logIn(first, ROUTER)))
        .containsExactly(KEY_EXPIRED, ACCEPTED);
    world
        .history()
        .lockHere(Subject.principal(Poller.NAME), Population.adminSignIn(), WEST)
        .sendTo(server)
        .awaitYes();
    world.runFor(ofSeconds(2));
    assertThat(logIn(first, ROUTER)).isEqualTo(LOCKED);
    world.runFor(ofSeconds(30));
    assertThat(logIn(first, ROUTER)).isEqualTo(STALE);
  }

  @Test
  void itsShellsAndItsPasswordFollowADrain() {
    give(first);
    Visit old = open(first);

    new Maintenance(world).move(WEST, EAST);

    assertThat(poller.run(world.region(EAST).server(), old).await()).isEqualTo(PERMITTED);
    assertThat(logIn(first, ROUTER)).isEqualTo(ACCEPTED);
  }

  @Test
  void aJobsSignInEndsWithItsKeyAndAnAdminMustKeepOneThatLasts() {
    JobKey key = JobKey.generate(BACKUP, world.scheduler().random());
    long expiresAtMs = world.scheduler().wallMs() + 20_000;
    west.apply(new Edit.PutKeys(BACKUP, List.of(key.stored().expiringAt(expiresAtMs))));
    world.runFor(ofSeconds(2));
    SignedIn signedIn = server.signIn(key).awaitYes();

    world.runFor(ofSeconds(20));

    assertThat(server.signIn(key).await()).isEqualTo(KEY_EXPIRED);
    assertThat(west.tryMint(signedIn, ROUTER)).isEqualTo(SIGN_IN_EXPIRED);
    JobKey admins = JobKey.generate("admin", world.scheduler().random());
    assertThat(
            west.apply(
                new Edit.PutKeys("admin", List.of(admins.stored().expiringAt(2 * expiresAtMs)))))
        .isEqualTo(CONFLICT);
  }

  private void give(Password... passwords) {
    assertThat(west.apply(Poller.having(passwords).toArray(Edit[]::new))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
  }

  private void revoke(Subject subject) {
    assertThat(west.revoke(subject)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
  }

  private Outcome logIn(Password password, Device device) {
    return poller.logIn(server, password, device, HOME).login().await();
  }

  /** On a device whose shells share a line. */
  private Visit open(Password password) {
    Visit visit = poller.logIn(server, password, SWITCH, HOME);
    visit.login().awaitYes();
    return visit;
  }
}
