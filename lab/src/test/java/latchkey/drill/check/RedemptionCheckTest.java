package latchkey.drill.check;

import static latchkey.drill.check.Check.P1;
import static latchkey.drill.check.Check.P11;
import static latchkey.drill.check.Check.P2;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.EAST_0;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNREACHED;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.history.Exchange.Kind.RESEND;
import static latchkey.drill.history.Exchange.Kind.REUSE;
import static latchkey.drill.workload.Fault.Action.KILL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedemptionCheckTest {
  private final Script drill = new Script();

  @Test
  void aRefusedSecondUseTestsP1() {
    drill.logIn(IOS, 1).send(REUSE, 1, 2, EAST_0, NO);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P1)).isEqualTo(1);
  }

  @Test
  void twoLoginsFromOneTokenBreakP1() {
    drill.logIn(IOS, 1).send(REUSE, 1, 1, EAST_0, YES);

    assertThat(drill.violations()).containsExactly(P1, WRONG_PERMIT);
  }

  @Test
  void aReuseMayWinTheRace() {
    drill
        .token(IOS, 1)
        .send(REDEEM, 0, 1, WEST_0, NO)
        .send(REUSE, 1, 1.005, WEST_1, YES)
        .command(2, YES);

    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aRaceNeedsAWinner() {
    drill.token(IOS, 1).send(REDEEM, 0, 1, WEST_0, NO).send(REUSE, 1, 1, WEST_1, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL, WRONG_DENIAL);
  }

  @Test
  void aRequestThatTimedOutMayHaveSpentTheToken() {
    drill.hit(KILL, "west-store-0-0", 0.5, 5);
    drill.token(IOS, 1).send(REDEEM, 0, 1, WEST_0, TIMEOUT).send(REDEEM, 1, 4, WEST_1, NO);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().denials(Cause.SPENT)).isEqualTo(1);
  }

  @Test
  void aRequestThatNeverArrivedSpentNothing() {
    drill.token(IOS, 1).send(REDEEM, 0, 1, WEST_0, UNREACHED).send(REDEEM, 1, 2, WEST_1, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aReceiptOutlivesARevocation() {
    drill.revoke(drill.logIn(IOS, 1).send(RESEND, 0, 30, WEST_1, YES), 2);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P2)).isEqualTo(1);
  }

  @Test
  void aResendWithAnotherAnswerBreaksP2() {
    drill.logIn(IOS, 1).send(RESEND, 0, 59, WEST_1, NO);

    assertThat(drill.violations()).containsExactly(P2);
  }

  @Test
  void aReceiptMayBeForgottenAfterAMinute() {
    drill.logIn(IOS, 1).send(RESEND, 0, 62, WEST_1, NO);

    assertThat(drill.violations()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EXCLUDE,
      names = {"YES", "NO"})
  void aCopyWithNoVerdictNeverBreaksP2(Answer answer) {
    drill.logIn(IOS, 1).send(RESEND, 0, 2, WEST_1, answer);
    drill.token(IOS, 3).send(REDEEM, 0, 3, WEST_0, answer).send(RESEND, 0, 4, WEST_1, YES);
    assertThat(drill.findings().violations(P2)).isZero();
  }

  @Test
  void theMinuteRunsFromACopyThatTimedOutUntilTheLastCopysAnswer() {
    drill
        .token(IOS, 1)
        .add(slow(REDEEM, 1, 5, TIMEOUT))
        .send(REDEEM, 0, 6, WEST_1, YES)
        .send(RESEND, 0, 63, WEST_1, NO);
    drill.logIn(NXOS, 1).add(slow(RESEND, 13, 53, NO));
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aYesThatWasReadLateDoesNotFollowTheRefusalOfAForgottenReceipt() {
    drill.token(IOS, 1).send(RESEND, 0, 67, WEST_1, NO).add(slow(REDEEM, 1, 67, YES));
    assertThat(drill.violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 30, 90})
  void noCopyTurnsARefusalIntoALogin(double at) {
    drill.revoke(
        drill.token(IOS, 1).send(REDEEM, 0, 1, WEST_0, NO).send(RESEND, 0, at, WEST_1, YES), 0.99);
    assertThat(drill.violations()).containsExactly(P2);
  }

  @Test
  void aRaceIsNoRefusalOfTheWinnerHoweverLateItsAnswer() {
    drill
        .token(IOS, 1)
        .send(REUSE, 1, 1, WEST_1, NO)
        .add(slow(REDEEM, 1, 4, TIMEOUT))
        .send(REDEEM, 0, 5, WEST_1, YES);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void noLaterRequestTurnsARefusalIntoALogin() {
    var shell =
        drill.token(IOS, 1).send(REDEEM, 0, 2.1, WEST_0, NO).send(REUSE, 1, 2.2, WEST_1, YES);
    drill.revoke(shell, 2);

    assertThat(drill.violations()).containsExactly(P2, WRONG_PERMIT);
  }

  @Test
  void anExpiredTokenMustBeRefused() {
    drill.token(IOS, 1).send(REDEEM, 0, 63, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.token(IOS, 1).send(REDEEM, 0, 63, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(WRONG_PERMIT);
  }

  @Test
  void aServerWithoutItsStoreMayNotRefuseAToken() {
    drill.hit(KILL, "west-store-0-0", 2, 9);
    drill.hit(KILL, "west-store-0-1", 2, 9);
    drill.token(IOS, 1).send(REDEEM, 0, 8, WEST_0, NO);

    assertThat(drill.violations()).containsExactly(P11, WRONG_DENIAL);
  }

  private static Exchange slow(Exchange.Kind kind, double at, double took, Answer answer) {
    return new Exchange(kind, 0, 0, WEST_0, us(at), 0, (int) us(took), answer, "");
  }
}
