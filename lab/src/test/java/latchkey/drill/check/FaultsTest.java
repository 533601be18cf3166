package latchkey.drill.check;

import static latchkey.drill.check.Check.P10;
import static latchkey.drill.check.Check.P11;
import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.CENTRAL;
import static latchkey.drill.check.Script.CENTRAL_0;
import static latchkey.drill.check.Script.EAST;
import static latchkey.drill.check.Script.EAST_0;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.UNREACHED;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.history.Exchange.Kind.REUSE;
import static latchkey.drill.workload.Fault.Action.KILL;
import static latchkey.drill.workload.Fault.Action.WIPE;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FaultsTest {
  private final Script drill = new Script();

  @Test
  void aCutExplainsNoDenialOrSilenceInsideTheRegion() {
    drill.cut(WEST, 5, 50);
    drill.logIn(IOS, 1).command(6, YES).command(7, NO).command(8, TIMEOUT);

    assertThat(drill.violations()).containsExactly(P7, P7, WRONG_DENIAL);
    assertThat(drill.findings().checked(P7)).isEqualTo(3);
  }

  @Test
  void aCutExplainsTheFailureOfAForwardedRequest() {
    drill.cut(EAST, 5, 50);
    var shell = drill.logIn(IOS, 1).send(REUSE, 1, 6, EAST_0, UNAVAILABLE).command(7, EAST_0, NO);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().unexplained(Operation.REDEEM_AGAIN)).isZero();

    shell.command(7, CENTRAL_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void oneCutLinkDoesNotButTwoDo() {
    drill.cutLink(WEST, EAST, 5, 50);
    drill.logIn(IOS, 1).command(7, EAST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.cutLink(Script.CENTRAL, EAST, 5, 50);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void pastTheCeilingARegionMustRefuse() {
    drill.ceiling(20).cut(WEST, 5, 50);
    var shell = drill.logIn(IOS, 1).command(23, YES).command(24.5, NO).command(26, NO);
    assertThat(drill.violations()).isEmpty();

    shell.command(25.1, YES);
    assertThat(drill.violations()).containsExactly(P7, WRONG_PERMIT);
  }

  @Test
  void aRegionMayNotCloseEarlyOrStayClosedAfterItsHeal() {
    drill.ceiling(20).cut(WEST, 5, 50);
    drill.logIn(IOS, 1).command(23, NO).command(59, NO).command(61, NO);

    assertThat(drill.violations()).containsExactly(P7, P7, WRONG_DENIAL, WRONG_DENIAL);
    assertThat(drill.findings().healToReopenMaxUs()).isEqualTo(us(9.01));
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "PAUSE", "WIPE"})
  void oneStoreMembersLossExplainsNoDenial(Fault.Action action) {
    drill.hit(action, "west-store-0-0", 5, 15);
    drill.hit(action, "west-store-1-0", 5, 15);
    drill.logIn(IOS, 1).command(5.5, NO);
    assertThat(drill.violations()).containsExactly(P11, Check.P12, WRONG_DENIAL);
    drill.hit(action, "west-store-0-1", 5, 15);
    assertThat(drill.violations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, 7.75, 2.8, true",
    "PAUSE, 7.5, 2.51, false",
    "PAUSE, 7.2, 2.8, false",
    "PAUSE, 9, 4.01, false",
    "PAUSE, 9, 4.8, false",
    "PAUSE, 9.7, 4.8, true",
    "STARVE, 9, 1.5, false",
    "STARVE, 9, 0.2, false"
  })
  void aServerThatStoodStillMayDenyOnlyWhenItsTimeIsUp(
      Fault.Action action, double until, double took, boolean excused) {
    drill.hit(action, "west-server-0", 5.01, until);

    assertThat(isADenialExcused(IOS, took)).isEqualTo(excused);
  }

  @ParameterizedTest
  @CsvSource({"9, 4.1, true", "8.5, 4.4, false", "7, 2.1, false"})
  void orOnASharedConnectionJustAfterAPauseThatMayHaveUsedItUp(
      double until, double took, boolean excused) {
    drill.hit(Fault.Action.PAUSE, "west-server-0", 5.01, until);

    drill.logIn(Script.SINGLE_CONNECT, 2).command(6, Answer.TIMEOUT);

    assertThat(isADenialExcused(Script.SINGLE_CONNECT, took)).isEqualTo(excused);
  }

  @Test
  void butOnlyIfALaterPacketCameOnThatConnection() {
    drill.hit(Fault.Action.PAUSE, "west-server-0", 5.01, 9);
    drill
        .logIn(Script.SINGLE_CONNECT, 2)
        .command(4.9, YES)
        .command(6, Script.WEST_1, YES)
        .command(9.2, YES);
    drill.logIn(Script.NO_FALLBACK, 2).command(6, Answer.TIMEOUT);

    assertThat(isADenialExcused(Script.SINGLE_CONNECT, 4.1)).isFalse();
  }

  private boolean isADenialExcused(int device, double took) {
    drill
        .logIn(device, 1)
        .add(
            new Exchange(
                Exchange.Kind.COMMAND,
                Script.SHOW,
                0,
                Script.WEST_0,
                Script.us(5),
                0,
                (int) Script.us(took),
                NO,
                ""));
    return !drill.violations().contains(WRONG_DENIAL);
  }

  @Test
  void aMemberThatLostItsDiskMayWaitForBothPeers() {
    drill.hit(KILL, "west-store-0-0", 5, 60);
    drill.hit(WIPE, "west-store-0-1", 10, 11);
    drill.logIn(IOS, 1).command(50, NO).command(80, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aCutAndADeadMemberElsewhereLeaveNoMajority() {
    drill.cut(CENTRAL, 2, 90);
    drill.revoke(drill.logIn(IOS, 1).command(20, YES), 9);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);

    drill.hit(KILL, "east-directory", 10, 30);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aRegionThatLostPowerDuringACutLeavesNoMajorityButServesItsShells() {
    drill.cut(CENTRAL, 2, 60);
    drill.losePower(WEST, 10, 12);
    var shell = drill.logIn(IOS, 1).command(50, YES);
    drill.tryToRevoke(50, EAST_0, UNAVAILABLE);
    assertThat(drill.findings().unexplained(Operation.REVOKE)).isZero();
    shell.command(51, NO);
    assertThat(drill.violations()).contains(WRONG_DENIAL);
    drill.tryToRevoke(80, EAST_0, UNAVAILABLE);
    assertThat(drill.findings().unexplained(Operation.REVOKE)).isEqualTo(1);
  }

  @Test
  void aDeadServerExplainsItsOwnSilenceUntilItAnswers() {
    drill.hit(KILL, "west-server-0", 5, 10);
    drill
        .logIn(IOS, 1)
        .command(6, UNREACHED)
        .command(11, UNREACHED)
        .command(12, YES)
        .command(20, TIMEOUT)
        .command(6, WEST_1, TIMEOUT);

    assertThat(drill.findings().unexplained(Operation.AUTHORIZE)).isEqualTo(2);
    assertThat(drill.outcome().restartToAnswerMaxUs()).isEqualTo(us(2.01));
  }

  @Test
  void aKilledServersLastAnswerIsNotItsSuccessorsFirst() {
    drill.hit(KILL, "west-server-0", 5, 5.2);
    drill
        .logIn(IOS, 1)
        .add(
            new Exchange(
                Exchange.Kind.COMMAND, Script.SHOW, 0, WEST_0, us(4.9), 0, (int) us(0.4), YES, ""))
        .command(9, UNREACHED)
        .command(12, YES)
        .command(15, UNREACHED);

    assertThat(drill.findings().unexplained(Operation.AUTHORIZE)).isEqualTo(1);
    assertThat(drill.outcome().restartToAnswerMaxUs()).isEqualTo(us(6.81));
  }

  @Test
  void aServerThatNeverComesBackBreaksP11() {
    drill.hit(KILL, "west-server-0", 5, 10);
    drill.logIn(IOS, 1).command(40, UNREACHED);

    assertThat(drill.violations()).containsExactly(P11);
  }

  @Test
  void aFloodMayNotStallLoginsAfterTheHeal() {
    drill.cut(WEST, 5, 50);
    drill.flood(10);
    drill.logIn(IOS, 51);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P10)).isPositive();

    drill.token(IOS, 52).send(REDEEM, 0, 52, WEST_0, TIMEOUT);
    drill.token(IOS, 70).send(REDEEM, 0, 70, WEST_0, TIMEOUT);
    assertThat(drill.violations()).containsExactly(P10);
  }

  @Test
  void aRareSymptomIsNotHiddenByACommonOne() {
    drill.logIn(IOS, 1).command(2, NO).command(3, NO).command(4, NO).command(5, NO);
    drill.token(IOS, 6).send(REDEEM, 0, 6, WEST_0, NO);

    assertThat(drill.findings().symptoms()).extracting(Symptom::cases).containsExactly(4L, 1L);
  }

  @Test
  void everyStatedReasonHasAnExampleAndNoCaseIsDropped() {
    var shell = drill.logIn(IOS, 1);
    for (int i = 0; i < 150; i++) {
      shell.denied(2 + i / 10.0, WEST_0, "reason " + i);
    }

    var symptoms = drill.findings().symptoms();
    assertThat(symptoms.stream().mapToLong(Symptom::cases).sum()).isEqualTo(150);
    assertThat(symptoms.get(99).examples().getFirst().getFirst()).endsWith("NO (reason 99)");
    assertThat(symptoms.getLast().examples().getFirst().getFirst()).endsWith("NO (reason 100)");
  }

  @Test
  void anExampleNamesTheSessionServerMarkAndFault() {
    drill.hit(KILL, "west-server-0", 10, 11);
    drill.revoke(drill.logIn(IOS, 1).command(30, YES), 5);

    assertThat(String.join("\n", drill.findings().symptoms().getFirst().examples().getFirst()))
        .contains(
            "\"show version\" 30.0000s..30.0100s at west-server-0 -> YES",
            "backup (read-only) on ios-0",
            "saved 5.0100s",
            "KILL west-server-0 10.0000s");
  }
}
