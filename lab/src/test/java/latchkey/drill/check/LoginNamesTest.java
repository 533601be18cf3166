package latchkey.drill.check;

import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.JUNOS;
import static latchkey.drill.check.Script.LINUX;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.EXEC;
import static latchkey.drill.history.Exchange.Kind.LOOK_UP;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.history.Mark.Subject.SIGN_IN;
import static latchkey.drill.history.Mark.Subject.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Mark;
import latchkey.drill.history.Session.Protocol;
import latchkey.drill.workload.Fault;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which names a mark retires, and what that demands of their shells. */
class LoginNamesTest {
  private static final String TAGGED = "backup+k7m2q9xd";
  private static final String ELSEWHERE = "token:unknown:backup:another-device";

  private final Script drill = new Script();
  private final String signIn = drill.jobSignIn(0.5);

  @ParameterizedTest
  @ValueSource(ints = {IOS, NXOS, LINUX})
  void aStopRecordExcusesNoPermitForARevokedLogin(int device) {
    var shell = drill.logIn(device, 1).stop(2, YES).command(8, NO);
    drill.revoke(shell, 5);
    assertThat(drill.violations()).isEmpty();

    shell.command(9, YES);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void noLaterLoginMayTakeTheLineOfARevokedOneThatHasStopped() {
    drill.revoke(drill.logIn(NXOS, 1).stop(2, YES), 5);
    drill.insistingOn("backup").logIn(NXOS, 10).command(11, YES);

    assertThat(drill.violations()).containsExactly(P6, P6, WRONG_PERMIT, WRONG_PERMIT);
  }

  @Test
  void aMintMustNotOfferARetiredName() {
    drill.revoke(drill.logIn(NXOS, 1), 5);
    drill.token(NXOS, 10).send(REDEEM, 0, 10, WEST_0, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aFurtherSessionMustWorkForATokensLifetimeAtLeast() {
    drill.remembering(1).logIn(IOS, 3);
    var shell = drill.logIn(NXOS, 1).stop(2, YES).command(30, YES).command(70, NO);
    assertThat(drill.violations()).isEmpty();

    shell.command(31, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void andForAsLongAsNoShardCanBeOverItsBudget() {
    drill.remembering(2).logIn(NXOS, 1).stop(2, YES).command(70, NO);
    drill.logIn(IOS, 3);
    drill.logIn(LINUX, 80);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.logIn(JUNOS, 65);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aSignInNameIsRetiredOnlyByItsOwnTokensForThatDevice() {
    drill.named(TAGGED);
    logIn(NXOS, 1).command(20, NO);
    drill.revoke(drill.mint(signIn, IOS, 2, YES), 5);
    drill.revoke(drill.token(NXOS, 2), 5);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.revoke(drill.mint(signIn, NXOS, 2, YES), 6);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().denials(Cause.BAR)).isOne();
  }

  @Test
  void aSignInNameIsJudgedAsOneEvenIfItsMintCallsItTheStandingName() {
    drill.standing(TAGGED).named(TAGGED);
    var shell = logIn(NXOS, 1).command(20, YES);
    drill.revoke(SIGN_IN, "sign-in:unknown:backup", 5);
    assertThat(drill.violations()).isEmpty();

    shell.command(21, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.revoke(drill.mint(signIn, NXOS, 2, YES), 6);
    assertThat(drill.violations()).contains(WRONG_PERMIT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "backup+k7m2q9xw", "backup+k7m2q9xz"})
  void aStandingNameThatNxosIsOfferedIsRetiredByAnotherSignInsMark(String name) {
    drill.standing(name).named(name);
    logIn(NXOS, 1).command(20, YES);
    drill.revoke(SIGN_IN, "sign-in:unknown:backup", 5);

    assertThat(drill.violations()).contains(WRONG_PERMIT);
  }

  @Test
  void aStandingNameIsRetiredByAnyRevocationOfItsPrincipalButByNoLogout() {
    var shell = logIn(LINUX, 1).command(20, NO).send(LOOK_UP, 0, 21, WEST_0, NO);
    drill.mark(Mark.Kind.LOGOUT, SIGN_IN, drill.jobSignIn(2), 4);
    drill.revoke(SIGN_IN, "sign-in:unknown:alice", 4.5);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL, WRONG_DENIAL);

    drill.revoke(TOKEN, ELSEWHERE, 5);
    assertThat(drill.violations()).as("the command").containsExactly(WRONG_DENIAL);
    drill.revoke(SIGN_IN, "sign-in:unknown:backup", 6);
    assertThat(drill.violations()).isEmpty();

    shell.command(22, YES).send(LOOK_UP, 0, 23, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(WRONG_PERMIT, WRONG_PERMIT);
  }

  @Test
  void aRetiredNameExplainsALoginThatRacedTheMarkAndNoLaterOne() {
    drill.revoke(TOKEN, ELSEWHERE, 5);
    drill.token(LINUX, 6.9).send(REDEEM, 0, 9, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.token(LINUX, 7.1).send(REDEEM, 0, 9, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {IOS, JUNOS})
  void somePlatformsNeverLoseThePlainName(int device) {
    logIn(device, 1).send(EXEC, 0, 20, WEST_0, NO);
    drill.revoke(TOKEN, ELSEWHERE, 5);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aPortIsInDoubtOnceItsPrincipalHasLoggedInOverRadius() {
    logIn(IOS, 1).command(20, NO);
    drill.over(Protocol.RADIUS).logIn(IOS, 2);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.revoke(TOKEN, ELSEWHERE, 5);
    assertThat(drill.violations()).isEmpty();
  }

  @KnownIssue
  @Test
  void butNotForAMarkFromBeforeThat() {
    logIn(IOS, 1).command(30, NO);
    drill.revoke(TOKEN, ELSEWHERE, 5);
    drill.over(Protocol.RADIUS).logIn(IOS, 20);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aLinuxHostMustTakeTheOfferedNameAtItsFirstTacacsLogin() {
    drill.over(Protocol.RADIUS).logIn(LINUX, 1);
    drill
        .over(Protocol.TACACS_PAP)
        .standing(TAGGED)
        .token(LINUX, 10)
        .send(REDEEM, 0, 10, WEST_0, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void overRadiusOnlyATagThatWasNotOfferedIsRetired() {
    drill.over(Protocol.RADIUS).revoke(TOKEN, ELSEWHERE, 5);
    drill.standing(TAGGED).insistingOn(TAGGED).token(NXOS, 4).send(REDEEM, 0, 6, WEST_0, NO);
    drill.named(TAGGED).token(LINUX, 4).send(REDEEM, 0, 9, WEST_0, YES);
    assertThat(drill.violations()).isEmpty();

    drill.token(LINUX, 4).send(REDEEM, 0, 6, WEST_0, NO);
    drill.insistingOn("backup").token(LINUX, 4).send(REDEEM, 0, 6, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL, WRONG_DENIAL);
  }

  @Test
  void aPortIsInDoubtAfterALossOfPowerThatFollowsItsLogin() {
    drill.losePower(WEST, 3, 4);
    logIn(IOS, 1).command(70, NO);
    drill.revoke(TOKEN, ELSEWHERE, 60);
    assertThat(drill.violations()).isEmpty();

    drill.from("192.0.2.9").logIn(IOS, 50).command(70, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @ParameterizedTest
  @CsvSource({"KILL, true", "PAUSE, false"})
  void orAfterTwoMembersHaveLostTheirMemoryTogether(Fault.Action second, boolean inDoubt) {
    drill.hit(Fault.Action.KILL, "west-store-0-0", 3, 4);
    drill.hit(second, "west-store-0-1", 3, 4);
    logIn(IOS, 1).command(70, NO);
    drill.revoke(TOKEN, ELSEWHERE, 60);

    assertThat(drill.violations().contains(WRONG_DENIAL)).isNotEqualTo(inDoubt);
  }

  @Test
  void aLogoutIsFinalUnderASignInNameButNotBesideALiveLoginUnderAStandingOne() {
    logIn(NXOS, 1).command(8, YES);
    drill.logIn(NXOS, 2).stop(3, YES);
    drill.mark(Mark.Kind.LOGOUT, SIGN_IN, signIn, 5);
    assertThat(drill.violations()).isEmpty();

    drill.named(TAGGED);
    logIn(NXOS, 1).command(8, YES);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  private Script.Shell logIn(int device, double at) {
    return drill.mint(signIn, device, at, YES).send(REDEEM, 0, at + 0.1, WEST_0, YES);
  }
}
