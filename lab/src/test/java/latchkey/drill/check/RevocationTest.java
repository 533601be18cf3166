package latchkey.drill.check;

import static latchkey.drill.check.Check.P11;
import static latchkey.drill.check.Check.P5;
import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.P9;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.BACKUP;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Mark.Subject.DEVICE;
import static latchkey.drill.history.Mark.Subject.PRINCIPAL;
import static latchkey.drill.history.Mark.Subject.SIGN_IN;
import static latchkey.drill.workload.Fault.Action.PAUSE;
import static latchkey.drill.workload.Fault.Action.RESTART_STORM;
import static latchkey.drill.workload.Fault.Action.WIPE;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RevocationTest {
  private final Script drill = new Script();

  @Test
  void eitherAnswerIsRightForTwoSecondsAfterSaved() {
    drill.revoke(drill.logIn(IOS, 1).command(5.5, WEST_1, NO).command(7, YES).command(7.1, NO), 5);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P6)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"YES", "UNAVAILABLE", "TIMEOUT", "BROKEN"})
  void aLaterPermitErrorOrSilenceBreaksP6(Answer answer) {
    drill.revoke(drill.logIn(IOS, 1).command(7.02, answer), 5);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aServerThatIsAwayPermitsNothingByItsSilence() {
    drill.hit(PAUSE, "west-server-0", 8, 12);
    drill.revoke(drill.logIn(IOS, 1).command(9, Answer.TIMEOUT), 5);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aMarkExplainsNoDenialBeforeItsSubmission() {
    drill.revoke(drill.logIn(IOS, 1).command(4.98, NO), 5);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aCutRegionHasTenSecondsFromItsHeal() {
    drill.cut(WEST, 6, 30);
    var shell = drill.logIn(IOS, 1).command(20, YES).command(39.9, YES);
    drill.revoke(shell, 5);
    assertThat(drill.violations()).isEmpty();

    shell.command(40.1, YES);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aHealToOneRegionThatHasTheMarkIsEnough() {
    drill.cut(WEST, 2, 30);
    drill.cutLink(WEST, Script.EAST, 2, 90);
    drill.hit(WIPE, "central-directory", 20, 21);
    var shell = drill.logIn(IOS, 1).command(39.9, YES);
    drill.revoke(shell, 5);
    assertThat(drill.violations()).isEmpty();
    shell.command(40.1, YES);
    assertThat(drill.violations()).contains(P6, WRONG_PERMIT);
  }

  @Test
  void aCutThatBeginsAfterTheDeadlineDoesNotMoveIt() {
    drill.cut(WEST, 8, 30);
    drill.revoke(drill.logIn(IOS, 1).command(20, YES), 5);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aPauseDoesNotMoveTheDeadline() {
    drill.hit(PAUSE, "west-server-0", 4, 10);
    drill.revoke(drill.logIn(IOS, 1).command(10.02, YES), 5);

    assertThat(drill.violations()).containsExactly(P6, P11, WRONG_PERMIT);
  }

  @Test
  void aMarkOnAPrincipalKillsOnlyWhatCameBefore() {
    drill.logIn(IOS, 1).command(8, YES).stop(8.5, YES);
    drill.revoke(PRINCIPAL, "backup", 5);
    drill.logIn(IOS, 9).command(10, NO);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT, WRONG_DENIAL);
  }

  @Test
  void aLaggingServerMayIssueASignInThatTheMarkKills() {
    drill.revoke(PRINCIPAL, "backup", 5);
    drill.logIn(IOS, 6).command(10, NO);
    drill.logIn(NXOS, 6).command(10, YES);

    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aMarkOnADeviceKillsItsLoginsAndNoMint() {
    drill.logIn(IOS, 1).command(8, NO);
    drill.revoke(DEVICE, "ios-0", 5);
    assertThat(drill.violations()).isEmpty();

    drill.mint(drill.jobSignIn(1), IOS, 8, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aRevokedSignInMintsNothing() {
    var signIn = drill.jobSignIn(1);
    drill.revoke(SIGN_IN, signIn, 2);
    drill.mint(signIn, IOS, 5, YES);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aLockBarsNewCredentialsUntilItsUnlockAndRevivesNothing() {
    var shell = drill.logIn(IOS, 1);
    drill.mark(Mark.Kind.LOCK, PRINCIPAL, "backup", 5);
    drill.mark(Mark.Kind.UNLOCK, PRINCIPAL, "backup", 20);
    drill.signIn(BACKUP, 0, 10, WEST_0, NO);
    drill.signIn(BACKUP, 0, 21, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.signIn(BACKUP, 0, 11, WEST_0, YES);
    drill.signIn(BACKUP, 0, 23, WEST_0, NO);
    shell.command(30, YES);
    assertThat(drill.violations())
        .containsExactly(P6, P6, WRONG_PERMIT, WRONG_PERMIT, WRONG_DENIAL);
  }

  @Test
  void aPermitAfterADirectoryFaultBreaksP5() {
    drill.hit(WIPE, "east-directory", 10, 11);
    drill.revoke(drill.logIn(IOS, 1).command(30, YES), 5);

    assertThat(drill.violations()).containsExactly(P5, P6, WRONG_PERMIT);
  }

  @Test
  void aPermitAfterARestartBreaksP9() {
    drill.hit(RESTART_STORM, "west-server-0", 10, 11);
    drill.revoke(drill.logIn(IOS, 1).command(30, YES).command(31, NO).command(31, WEST_1, NO), 5);

    assertThat(drill.violations()).containsExactly(P6, P9, WRONG_PERMIT);
    assertThat(drill.findings().checked(P9)).isEqualTo(2);
  }

  @Test
  void aRestartInACutMayNotLiftAMarkThatTheRegionEnforced() {
    drill.cut(WEST, 6, 60);
    drill.hit(RESTART_STORM, "west-server-0", 10, 11);
    var shell = drill.logIn(IOS, 1).command(30, YES);
    drill.revoke(shell, 5);
    assertThat(drill.violations()).isEmpty();

    shell.command(5.5, WEST_1, NO);
    assertThat(drill.violations()).containsExactly(P9);
  }

  @Test
  void aDenialByABusyServerIsWrongAndShowsNoMarkThatARestartCouldLift() {
    drill.cut(WEST, 6, 60);
    drill.hit(RESTART_STORM, "west-server-0", 10, 11);
    var shell = drill.logIn(IOS, 1).denied(5.5, WEST_1, "overloaded").command(30, YES);
    drill.revoke(shell, 5);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    shell.denied(5.6, WEST_1, "revoked");
    assertThat(drill.violations()).containsExactly(P9, WRONG_DENIAL);
  }

  @Test
  void aMarkThatCannotHaveReachedACutRegionExplainsNoDenialThere() {
    drill.cut(WEST, 2, 60);
    drill.hit(RESTART_STORM, "west-server-0", 10, 11);
    drill.revoke(drill.logIn(NXOS, 1).denied(6, WEST_1, "no_login").command(30, YES), 5);

    assertThat(drill.violations()).containsExactly(Check.P7, WRONG_DENIAL);
  }

  @Test
  void aRestartedServerThatCannotJudgeGivesP9NoCase() {
    drill.hit(RESTART_STORM, "west-server-0", 10, 11);
    drill.revoke(drill.logIn(IOS, 1).denied(30, WEST_0, "no_lease"), 5);

    assertThat(drill.findings().checked(P9)).isZero();
  }

  @Test
  void timeToDenyIsTheSlowestServersFirstDenial() {
    var shell =
        drill
            .logIn(IOS, 1)
            .command(5.05, NO)
            .command(5.3, WEST_1, YES)
            .command(5.4, WEST_1, NO)
            .command(9, NO);
    drill.revoke(shell, 5);

    var connected = drill.outcome().timeToDeny().connected();
    assertThat(connected.us()).isEqualTo(us(0.4));
    assertThat(connected.servers()).isEqualTo(2);
  }

  @Test
  void timeToDenyInACutCountsFromTheHeal() {
    drill.cut(WEST, 2, 30);
    drill.revoke(drill.logIn(IOS, 1).command(20, YES).command(30.9, YES).command(30.99, NO), 5);

    var times = drill.outcome().timeToDeny();
    assertThat(times.afterHeal().us()).isEqualTo(us(1));
    assertThat(times.connected().cases()).isZero();
  }
}
