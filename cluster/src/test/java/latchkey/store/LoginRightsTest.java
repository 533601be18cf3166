package latchkey.store;

import static latchkey.model.Refusal.BARRED;
import static latchkey.model.Refusal.NO_LOGIN;
import static latchkey.model.Refusal.REVOKED;
import static latchkey.store.Shard.JUMP_HOST;
import static latchkey.store.Shard.LIFETIME_MS;
import static latchkey.store.logins.SessionRecord.Kind.DENIED;
import static latchkey.store.logins.SessionRecord.Kind.EXEC;
import static latchkey.store.logins.SessionRecord.Kind.START;
import static latchkey.store.logins.SessionRecord.Kind.STOP;
import static latchkey.store.logins.SessionRecord.Kind.TIMELY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.Platform;
import latchkey.store.Shard.Session;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.LoginQuery;
import latchkey.store.tokens.Redemption;
import latchkey.testing.KnownIssue;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard with login names says of commands, whatever its devices report. */
class LoginRightsTest {
  private final Shard shard = new Shard(Level.NEWEST);
  private final Device nexus = shard.put("nexus", "192.0.2.1", Platform.NXOS);
  private final Device router = shard.put("router", "192.0.2.2", Platform.IOS);
  private final Device host = shard.put("host", "192.0.2.3", Platform.LINUX);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkOnATokenEndsStandingShellsOnlyOnItsOwnDevice(boolean tagged) {
    if (tagged) {
      shard.revoke(Subject.principal("alice"));
    }
    Session shell = shard.logIn("alice", host);

    shard.revoke(shard.mint(shell.signIn, nexus).token());
    assertThat(shell.command()).isEmpty();
    assertThat(shard.mint("alice", host).redeem(shell.line).refusal()).isPresent();

    shard.revoke(shard.mint("alice", host).token());
    assertThat(shell.command()).isPresent();
  }

  @Test
  void andOnABoxThatWasOnceThatDevice() {
    Session stolen = shard.logIn("alice", host);
    Device renamed =
        shard.put("renamed", "192.0.2.3", Platform.LINUX, new Edit.RemoveDevice("host"));
    shard.logIn("alice", renamed);

    shard.revoke(stolen.token());

    assertThat(stolen.movedTo(renamed).command()).isPresent();
  }

  /** The shard has the same rows as if that sign-in had never been on the device. */
  @Test
  void aMarkOnASignInEndsThemThoughItsOwnLoginHasBeenDropped() {
    Session stolen = shard.logIn("alice", host).account(STOP, "");
    shard.runFor(2 * Shard.LIFETIME_MS);
    shard.logIn("alice", host);

    shard.revoke(stolen.signIn.subject());

    assertThat(stolen.command()).isPresent();
  }

  /** This shard has dropped and lost nothing, but keeps no word of that. */
  @KnownIssue
  @Test
  void butNotWhereThatSignInIsKnownNeverToHaveLoggedIn() {
    Session good = shard.logIn("alice", host);

    shard.revoke(shard.signIn("alice").subject());

    assertThat(good.command()).isEmpty();
  }

  /** Few tasks and ids, so that records are lost, repeated, reordered and taken for one another. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noRecordRevivesARevokedShellOrDeniesAGoodOne(int seed) {
    var random = new SplittableRandom(seed);
    Device box = shard.put("box", "192.0.2.9", seed % 2 == 0 ? Platform.EOS : Platform.LINUX);
    var all = new ArrayList<>(List.of(shard.logInPlainly("alice", box)));
    var dead = new HashSet<Session>();
    for (int step = 0; step < 200; step++) {
      Session some = all.get(random.nextInt(all.size()));
      switch (random.nextInt(12)) {
        case 0 -> all.add(shard.logIn("alice", box));
        case 1 -> all.add(shard.logIn(some.signIn, box, JUMP_HOST));
        case 2 -> {
          shard.revoke(some.token());
          all.stream()
              .filter(it -> it.signIn.equals(some.signIn) || !it.line.loginName().isOfASignIn())
              .forEach(dead::add);
        }
        case 3 -> shard.restart();
        default ->
            some.account(
                random.nextBoolean() ? START : STOP,
                "t".repeat(random.nextInt(3)),
                random.nextInt(50));
      }
      shard.runFor(200);
      assertThat(all)
          .filteredOn(it -> it.command().isPresent())
          .containsExactlyInAnyOrderElementsOf(dead);
    }
    assertThat(dead).isNotEmpty();
  }

  @Test
  void aRetiredNameIsRefusedWithTheOneToUseUntilACloseAndItsLoginsStayDead() {
    Session stolen = shard.logInPlainly("alice", nexus).start();
    shard.revoke(stolen.token());
    stolen.stop();

    Session next = shard.mint("alice", nexus);
    Redemption refused = next.redeem(0, JUMP_HOST);
    assertThat(refused.refusal()).contains(BARRED);
    assertThat(refused.freeNumber()).isEqualTo(next.given);

    shard.closeNamesOf(Subject.principal("alice"));
    assertThat(stolen.command()).contains(REVOKED);
    assertThat(shard.logInPlainly("alice", nexus).command()).isEmpty();
  }

  @Test
  void aShardThatHasLostEveryDiskGivesNoRevokedShellsName() {
    Session stolen = shard.logIn("alice", nexus);
    var rebuilt = new Shard(Level.NEWEST);
    rebuilt.put("nexus", "192.0.2.1", Platform.NXOS);
    rebuilt.revoke(stolen.token());
    rebuilt.logIn("bob", nexus); // Uses up the stolen serial.

    assertThat(rebuilt.logIn(stolen.signIn, nexus, JUMP_HOST).given).isNotEqualTo(stolen.given);
    assertThat(rebuilt.mint(stolen.signIn, nexus).redeem(stolen.line).refusal()).contains(BARRED);
  }

  @Test
  void logoutsEndALineWithTheLastOfHundredsOfSignIns() {
    List<Session> runs =
        Stream.generate(() -> shard.logInPlainly("alice", nexus)).limit(300).toList();
    for (Session run : runs.reversed()) {
      assertThat(run.command()).isEmpty();
      shard.logOut(run.signIn);
    }
    assertThat(runs.getFirst().command()).contains(NO_LOGIN);
  }

  @Test
  void aLongShellOutlastsThousandsOfRunsThatLogOut() {
    Session lasting = shard.logInPlainly("alice", nexus);
    for (int run = 0; run < 1500; run++) {
      shard.logOut(shard.logInPlainly("alice", nexus).signIn);
    }
    assertThat(lasting.command()).isEmpty();
  }

  @Test
  void rightsEndWithTheLinesNewestLogin() {
    Session first = shard.logIn("alice", nexus);
    shard.runFor(1000);
    shard.logIn(first.signIn, nexus, JUMP_HOST);

    shard.runFor(LIFETIME_MS - 1);
    assertThat(first.command()).isEmpty();
    shard.runFor(1);
    assertThat(first.command()).contains(NO_LOGIN);
  }

  @Test
  void aLinuxShellMayNameAnyRemoteAddress() {
    Session shell = shard.logIn("alice", host);
    shell.line = shell.line.from("UNK");
    assertThat(shell.command()).isEmpty();
  }

  @Test
  void aBoxKeepsItsLoginsWhenItsRecordBecomesANetwork() {
    Session shell = shard.logIn("alice", nexus);
    shard.boxInNetwork = "192.0.2.1";

    assertThat(shell.movedTo(shard.put("nexus", "192.0.2.0/31", Platform.NXOS)).command())
        .isEmpty();
  }

  @Test
  void whateverRecordsComeThen() {
    Session shell = shard.logIn("alice", nexus);
    shard.boxInNetwork = "192.0.2.1";

    shell.movedTo(shard.put("nexus", "192.0.2.0/31", Platform.NXOS)).account(START, "late");

    assertThat(shell.command()).isEmpty();
  }

  @Test
  void aLogoutOnANetworksPortHoldsOnceItIsAHostAgain() {
    shard.logIn("alice", router).start().stop();
    shard.boxInNetwork = "192.0.2.2";
    Session ended = shard.logIn("alice", shard.put("router", "192.0.2.2/31", Platform.IOS));
    shard.logOut(ended.signIn);

    ended.movedTo(shard.put("router", "192.0.2.2", Platform.IOS));

    assertThat(ended.command()).isPresent();
  }

  @Test
  void aLoginOnANetworksPortIsNotHiddenByOneFromWhenItWasAHost() {
    shard.logIn("alice", router);
    shard.boxInNetwork = "192.0.2.2";
    Session stolen = shard.logIn("alice", shard.put("router", "192.0.2.2/31", Platform.IOS));
    stolen.movedTo(shard.put("router", "192.0.2.2", Platform.IOS));
    shard.revoke(stolen.token());

    assertThat(stolen.command()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"5, false", "6, true"})
  void aRebuiltShardReportsAnybodysShellsOnADeviceThatIsSetUpForRadius(int level, boolean listed) {
    var rebuilt = new Shard(level);
    rebuilt.put("nexus", "192.0.2.1", Platform.NXOS);
    rebuilt.requireMessageAuthenticator = false;
    rebuilt.put("router", "192.0.2.2", Platform.IOS);

    rebuilt.state.lines().stateLost(0, true, rebuilt.nowMs);
    rebuilt.revoke(Subject.principal("alice"));

    assertThat(rebuilt.page(new LoginQuery("alice", "", true), 0, 9).unnamed())
        .map(it -> it.line().device())
        .isEqualTo(listed ? List.of("router") : List.of());
  }

  /** It may have lost a RADIUS login, though nothing in the device's record says so. */
  @KnownIssue
  @Test
  void aRebuiltShardListsAnybodysShellsOnEveryDevice() {
    shard.state.lines().stateLost(0, true, shard.nowMs);
    shard.revoke(Subject.principal("alice"));

    assertThat(shard.page(new LoginQuery("alice", "", false), 0, 9).unnamed()).isNotEmpty();
  }

  @Test
  void aLoginReplacesARevokedOneOnItsPortOnlyIfItsTokenIsNewer() {
    Session older = shard.mint("alice", router);
    Session stolen = shard.logIn("alice", router);
    shard.revoke(stolen.token());

    assertThat(older.redeem(stolen.line).refusal()).contains(BARRED);
    assertThat(stolen.command()).contains(REVOKED);
    assertThat(shard.logIn("alice", router).command()).isEmpty();
  }

  @Test
  void ofLoginsThatShareAPortALogoutEndsOneThatHasLeftAndARevocationAll() {
    Session second = shard.mint("alice", router);
    Session first = shard.logIn("alice", router).start();
    first.stop();
    second.redeem(first.line);

    shard.logOut(first.signIn);
    assertThat(second.command()).isEmpty();
    shard.revoke(first.token());
    assertThat(second.command()).contains(BARRED);
  }

  @Test
  void aPortIsEndedByItsUsersOtherMarksOnlyAfterARestartInDoubt() {
    Session shell = shard.logIn("alice", router);
    shard.state.enterStretch();
    Session later = shard.logIn(shell.signIn, router, "elsewhere");
    assertThat(shell.command()).isEmpty();

    shard.revoke(shard.signIn("alice").subject());
    assertThat(shell.command()).contains(BARRED);
    assertThat(later.command()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedRadiusShellGetsNoRightsFromALoginOnItsPort(boolean thatComesLate) {
    Session good = shard.mint("alice", router);
    if (!thatComesLate) {
      good.redeem(good.line);
    }
    shard.revoke(shard.logInOverRadius(shard.signIn("alice"), router, "2").token());
    good.redeem(good.line);

    assertThat(good.command()).contains(BARRED);
  }

  @Test
  void radiusTakesTheOfferedNameThoughAMarkOnAnotherTokenHasRetiredIt() {
    Session good = shard.mint("alice", nexus);
    shard.revoke(shard.mint(good.signIn, nexus).token());

    assertThat(good.redeem(Line.overRadius("nexus", "", good.line.loginName(), "1")).refusal())
        .isEmpty();
  }

  @Test
  void nxosIsOfferedSixteenSignInNamesOfAPrincipalInADay() {
    List<Session> named = Stream.generate(() -> shard.mint("alice", nexus)).limit(16).toList();

    assertThat(named).allMatch(it -> LoginName.isSignInTag(it.given));
    assertThat(shard.mint("alice", nexus).given).isZero();
    assertThat(shard.mint(named.getFirst().signIn, nexus).given).isEqualTo(named.getFirst().given);
    assertThat(shard.mint("bob", nexus).given).isNotZero();
    shard.nowMs += Duration.ofHours(25).toMillis();
    shard.runFor(1);
    assertThat(shard.mint("alice", nexus).given).isNotZero();
  }

  @Test
  void theNameInARefusalUsesUpNoneOfTheSixteenOnNxos() {
    for (int names = 0; names < 15; names++) {
      Session late = shard.mint("alice", nexus);
      shard.revoke(shard.mint(late.signIn, nexus).token());
      assertThat(late.redeem(late.line).freeNumber()).isNotIn(0L, late.given);
    }

    assertThat(shard.mint("alice", nexus).line.loginName().isOfASignIn()).isTrue();
  }

  @Test
  void aLinuxHostIsOfferedThePlainNameWhileItsLoginsComeOverRadius() {
    shard.requireMessageAuthenticator = false;
    shard.put("host", "192.0.2.3", Platform.LINUX);
    shard.revoke(Subject.principal("alice"));
    assertThat(shard.mint("alice", host).given).isNotZero();

    shard.logInOverRadius(shard.signIn("bob"), host, "1");
    assertThat(shard.mint("alice", host).given).isZero();
    shard.logIn("bob", host);
    assertThat(shard.mint("alice", host).given).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogoutEndsAPortThatAnotherSignInUsedJustBefore(boolean withRecords) {
    Session second = shard.mint("alice", router);
    Session first = shard.logIn("alice", router);
    if (withRecords) {
      first.start().stop();
    }
    second.redeem(first.line);
    assertThat(second.command()).isEmpty();

    shard.logOut(second.signIn);

    assertThat(second.command()).contains(NO_LOGIN);
  }

  @Test
  void aLateCopyOfALoginKeepsNoLoggedOutShellRunning() {
    Session late = shard.mint("alice", router);
    Session shell = shard.logIn("alice", router).start();
    late.redeem(shell.line);

    shard.logOut(shell.signIn);

    assertThat(shell.command()).contains(NO_LOGIN);
    assertThat(late.start().command()).as("it was no copy, and a stop was lost").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"198.51.100.1, true", "198.51.100.1, false", "198.51.100.0/30, true"})
  void aRevokedShellStaysSoWhenItsBoxReturnsToItsNetwork(String carved, boolean closed) {
    Device network = shard.put("network", "198.51.100.0/24", Platform.EOS);
    Session stolen = shard.logIn("alice", network);
    shard.boxInNetwork = "198.51.100.200";
    Session neighbour = shard.logIn(stolen.signIn, network, JUMP_HOST);
    shard.put("carved", carved, Platform.EOS);
    shard.revoke(Subject.device("carved"));
    if (closed) {
      shard.closeNamesOf(Subject.device("carved"));
    }

    shard.edit(new Edit.RemoveDevice("carved"));
    shard.restart();
    shard.boxInNetwork = "198.51.100.1";
    Session next = shard.logIn(stolen.signIn, network, JUMP_HOST);

    assertThat(stolen.command()).contains(BARRED);
    assertThat(next.command()).isEmpty();
    assertThat(neighbour.command()).isEmpty();
  }

  @Test
  void aPortInDoubtOutlastsAMarkOnATokenForAnotherDevice() {
    Session shell = shard.logIn("alice", router);
    shard.revoke(shard.mint("alice", router).token());
    shard.logInOverRadius(shard.signIn("alice"), router, "2");

    shard.revoke(shard.mint("alice", nexus).token());

    assertThat(shell.command()).isEmpty();
  }

  @Test
  void aRadiusLoginPutsAPortInDoubtOnlyOfLaterMarks() {
    Session shell = shard.logIn("alice", router);
    shard.revoke(shard.mint("alice", nexus).token());

    Session overRadius = shard.logInOverRadius(shard.signIn("alice"), router, "2");
    assertThat(shell.command()).isEmpty();

    shard.revoke(overRadius.token());
    shard.logInOverRadius(shard.signIn("alice"), router, "3");
    assertThat(shell.command()).contains(BARRED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 5000})
  void aRestartPutsItInDoubtOnlyOfMarksThatMayNotHaveBeenCommitted(long ageMs) {
    shard.loginLifetimeMs = 100 * LIFETIME_MS;
    Session shell = shard.logIn("alice", router);
    shard.revoke(shard.signIn("alice").subject());
    shard.runFor(ageMs);

    for (int restarts = 0; restarts < 2; restarts++) {
      shard.nowMs += LIFETIME_MS;
      shard.restart();
      shard.state.enterStretch();
      shard.runFor(30_000);
      assertThat(shell.command().isEmpty()).isEqualTo(ageMs > 1000);
    }
    shard.revoke(shard.signIn("alice").subject());
    assertThat(shell.command()).contains(BARRED);
  }

  @ParameterizedTest
  @CsvSource({"logout, false", "expiry, false", "close, false", "logout, true", "expiry, true"})
  void aSwapOfAddressesRevivesNoShellThatHasEnded(String ending, boolean underATag) {
    Device other = shard.put("other", "192.0.2.8", Platform.IOS);
    if (underATag) {
      shard.revoke(Subject.principal("alice"));
    }
    long name = shard.state.mirror.view().names().standingName("alice", "router").number();
    Session ended = shard.mint("alice", router);
    ended.redeem(name, JUMP_HOST);
    switch (ending) {
      case "logout" -> shard.logOut(ended.signIn);
      case "close" -> shard.close();
      default -> shard.runFor(LIFETIME_MS);
    }
    shard.mint("alice", other).redeem(name, JUMP_HOST);
    Session bobs = shard.logIn("bob", router);

    Device moved = shard.put("router", "192.0.2.9", Platform.IOS);
    Device heir = shard.put("other", "192.0.2.2", Platform.IOS);

    assertThat(ended.movedTo(heir).command()).contains(BARRED);
    assertThat(isUnusedUnder("router", ended.line)).isFalse();
    assertThat(bobs.movedTo(moved).command()).as("nobody had that address").isEmpty();
    assertThat(shard.logIn("alice", heir).command()).isEmpty();
  }

  @Test
  void norDoesALoginOnTheSamePortOfTheFormerRecordsNewBoxHideThatShell() {
    Session ended = shard.logIn("alice", router);
    Device moved = shard.put("router", "192.0.2.9", Platform.IOS);
    shard.logIn("alice", moved).start().stop();
    shard.runFor(3 * LIFETIME_MS);
    Line port = ended.line.onDevice("other");

    assertThat(isUnusedUnder("router", port)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"stop, true", "line, false", "name, false"})
  void norDoesTimeHideOneThatWasClosedAndNeverStopped(String ending, boolean unused) {
    Session ended = shard.logIn("alice", router).start();
    shard.logOut(ended.signIn);
    switch (ending) {
      case "stop" -> ended.stop();
      case "line" -> shard.close();
      default -> shard.closeNamesOf(Subject.principal("alice"));
    }

    shard.runFor(3 * LIFETIME_MS);

    assertThat(isUnusedUnder("router", ended.line.onDevice("other"))).isEqualTo(unused);
  }

  @Test
  void aRecordThatReturnsToItsOwnAddressKeepsItsShells() {
    Session shell = shard.logIn("alice", router);

    shard.put("router", "192.0.2.9", Platform.IOS);
    shard.put("router", "192.0.2.2", Platform.IOS);

    assertThat(shell.command()).isEmpty();
  }

  @Test
  void aRevokedShellThatAsksAfterItsNameWasClosedKeepsItsLineUntilItStops() {
    Session stolen = shard.logInPlainly("alice", nexus).start();
    shard.revoke(stolen.token());
    shard.closeNamesOf(Subject.principal("alice"));

    stolen.account(DENIED, "");
    shard.restart();

    assertThat(shard.mint("alice", nexus).redeem(stolen.line).refusal()).contains(BARRED);
    assertThat(shard.mint("alice", nexus).redeem(0, "elsewhere").refusal()).isEmpty();
    assertThat(stolen.command()).contains(REVOKED);
    stolen.stop();
    assertThat(shard.logInPlainly("alice", nexus).command()).isEmpty();
  }

  @Test
  void soDoesOneOnLinuxThatFirstAsksLongAfterItsLoginHasExpired() {
    Session stolen = shard.logIn("alice", host);
    shard.revoke(stolen.token());
    shard.closeNamesOf(Subject.principal("alice"));
    shard.runFor(3 * LIFETIME_MS);
    SignIn first = shard.signIn("alice");
    assertThat(shard.mint(first, host).given).isZero();

    stolen.account(DENIED, "");

    assertThat(shard.logIn("alice", host).command()).isEmpty();
    assertThat(stolen.command()).contains(REVOKED);
    assertThat(shard.mint("alice", host).redeem(stolen.line).refusal()).contains(BARRED);
    shard.close();
    assertThat(shard.mint(first, host).given).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "first, 1, 2, true",
    "second, 1, 2, true",
    "first, 1, 1, false",
    "second, 1, 1, false",
    "none, 1, 2, false"
  })
  void withNoRecordsALogoutSparesTheNextRunOnItsPortIfEachLoginHadAnExec(
      String newestAtTheFirstExec, long firstId, long secondId, boolean spared) {
    Session second = shard.mint("alice", router);
    Session first = shard.logIn("alice", router);
    if (newestAtTheFirstExec.equals("first")) {
      first.account(EXEC, Long.toString(first.serial), firstId);
    }
    second.redeem(first.line);
    if (newestAtTheFirstExec.equals("second")) {
      first.account(EXEC, Long.toString(second.serial), firstId);
    }
    second.account(EXEC, Long.toString(second.serial), secondId);
    shard.restart();

    shard.logOut(first.signIn);

    assertThat(second.command().isEmpty()).isEqualTo(spared);
    shard.logOut(second.signIn);
    assertThat(second.command()).contains(NO_LOGIN);
  }

  @Test
  void anExecFromBeforeALateCopyOfALoginIsNotTakenForThatOnes() {
    Session late = shard.mint("alice", router);
    Session shell = shard.logIn("alice", router);
    shell.account(EXEC, Long.toString(shell.serial));
    late.redeem(shell.line);
    shell.account(EXEC, Long.toString(shell.serial));

    shard.logOut(shell.signIn);

    assertThat(shell.command()).contains(NO_LOGIN);
  }

  @Test
  void norIsAResentOneIfThatLoginWasAtItsPromptWhenTheShellsOwnCame() {
    Session late = shard.mint("alice", router);
    Session shell = shard.logIn("alice", router);
    shell.account(EXEC, Long.toString(shell.serial));
    shard.runFor(3000);
    late.ageMs = 4000;
    late.redeem(shell.line);
    shell.account(EXEC, Long.toString(late.serial));

    shard.logOut(shell.signIn);

    assertThat(shell.command()).contains(NO_LOGIN);
  }

  @Test
  void aRunThatLoggedOutWithNoExecTakesNoneOfTheNextRuns() {
    Session second = shard.mint("alice", router);
    Session first = shard.logIn("alice", router);
    shard.logOut(first.signIn);
    second.redeem(first.line);
    assertThat(second.command()).contains(NO_LOGIN);

    second.account(EXEC, Long.toString(second.serial));

    assertThat(second.command()).isEmpty();
  }

  @Test
  void noExecIsCountedOfALoginThatNoOtherTokenCanFollow() {
    shard.mint("alice", nexus);
    shard.mint("bob", router);
    Session alone = shard.logIn("alice", router);

    assertThat(shard.state.lines().summary(alone.line, shard.nowMs).counted()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, true, true", "0, false, false", "4000, true, false"})
  void aLoginThatAnswersAPromptFromAfterTheLastOneTakesThePortAndNoExecDoes(
      long promptedMsAgo, boolean timely, boolean takes) {
    Session second = shard.mint("alice", router);
    Session first = shard.mint("alice", router);
    first.prompted = true;
    first.redeem(first.line);
    first.account(EXEC, Long.toString(first.serial));
    shard.runFor(3000);
    second.prompted = true;
    second.ageMs = promptedMsAgo;
    second.redeem(first.line);
    second.account(timely ? TIMELY : EXEC, Long.toString(second.serial));
    shard.restart();

    shard.logOut(first.signIn);

    assertThat(second.command().isEmpty()).isEqualTo(takes);
  }

  /** With no prompts, two runs in turn send the same requests. */
  @KnownIssue
  @Test
  void aLateLoginWithNoPromptAndAResentExecSpareNoLoggedOutShell() {
    Session late = shard.mint("alice", router);
    Session shell = shard.logIn("alice", router);
    shell.account(EXEC, Long.toString(shell.serial));
    late.redeem(shell.line);
    shell.account(EXEC, Long.toString(late.serial));

    shard.logOut(shell.signIn);

    assertThat(shell.command()).isPresent();
  }

  /** With no prompts, one exec for two logins is also what a late copy looks like. */
  @KnownIssue
  @Test
  void aLogoutSparesTheNextRunThoughItsOwnExecWasNeverCounted() {
    Session second = shard.mint("alice", router);
    Session first = shard.logIn("alice", router);
    second.redeem(first.line);
    second.account(EXEC, Long.toString(second.serial));

    shard.logOut(first.signIn);

    assertThat(second.command()).isEmpty();
  }

  private boolean isUnusedUnder(String device, Line port) {
    var summary = (LineSummary) shard.state.apply(new StoreCommand.InspectPort(port, device));
    return summary.refusal().equals(Optional.of(NO_LOGIN));
  }
}
