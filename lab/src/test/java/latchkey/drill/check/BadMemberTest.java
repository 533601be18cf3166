package latchkey.drill.check;

import static latchkey.drill.check.Check.P11;
import static latchkey.drill.check.Check.P12;
import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NO_FALLBACK;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.workload.Fault.Action.KILL;
import static latchkey.drill.workload.Fault.Action.SLOW_DISK;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadMemberTest {
  private final Script drill = new Script();

  @ParameterizedTest
  @EnumSource(names = {"KILL", "PAUSE", "SLOW_DISK", "ISOLATE", "STARVE", "DESTROY"})
  void itExcusesNoCommand(Fault.Action action) {
    drill.hit(action, "west-store-0-0", 5, 50);
    drill.logIn(IOS, 1).command(5.1, YES).command(5.2, NO).command(5.3, TIMEOUT);
    assertThat(drill.violations()).containsExactly(P11, P12, P12, WRONG_DENIAL);
    assertThat(drill.findings().checked(P12)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"west-store-0-0", "east-directory"})
  void itMayHoldALoginUpForTwoSeconds(String member) {
    drill.hit(SLOW_DISK, member, 5, 50);
    redeem(20, 2, YES);
    assertThat(drill.violations()).isEmpty();
    redeem(30, 2.01, YES);
    assertThat(drill.violations()).containsExactly(P12);
  }

  @Test
  void itExplainsAnErrorOnlyWithinTwoSecondsOfGoingBad() {
    drill.hit(KILL, "west-store-0-0", 5, 50);
    redeem(6, 1, UNAVAILABLE);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().unexplained(Operation.REDEEM)).isZero();
    redeem(6, 1.1, UNAVAILABLE);
    assertThat(drill.violations()).containsExactly(P12);
    assertThat(drill.findings().unexplained(Operation.REDEEM)).isEqualTo(1);
  }

  @Test
  void twoBadMembersAreNoCase() {
    drill.hit(KILL, "west-store-0-0", 5, 50);
    drill.hit(SLOW_DISK, "west-store-0-1", 10, 40);
    redeem(20, 3, TIMEOUT);
    assertThat(drill.findings().checked(P12)).isZero();
  }

  @Test
  void aServerThatReachesNobodyMayDenyButMustAnswer() {
    drill.isolate("west-server-0", Fault.Side.ALL, 5, 50);
    var shell = drill.logIn(IOS, 1).command(10, NO);
    assertThat(drill.violations()).isEmpty();
    shell.command(11, TIMEOUT).command(12, UNAVAILABLE).command(13, WEST_1, NO);
    assertThat(drill.violations()).containsExactly(P11, WRONG_DENIAL);
    assertThat(drill.findings().unansweredCommands()).isEqualTo(2);
  }

  @Test
  void aServerThatStillReachesItsStoreMayNotDeny() {
    drill.isolate("west-server-0", Fault.Side.PEERS, 5, 50);
    drill.hit(SLOW_DISK, "west-server-1", 5, 50);
    drill.logIn(IOS, 1).command(10, NO).command(10, WEST_1, NO);
    assertThat(drill.findings().violations(WRONG_DENIAL)).isEqualTo(2);
  }

  @Test
  void aDeviceWithNoFallbackMustBeSentOnAndNotDenied() {
    drill.isolate("west-server-0", Fault.Side.ALL, 5, 50);
    var shell = drill.logIn(NO_FALLBACK, 1).command(10, UNAVAILABLE).command(10.1, WEST_1, YES);
    assertThat(drill.findings().unansweredCommands()).isZero();
    shell.command(11, NO);
    assertThat(drill.violations()).containsExactly(P11, WRONG_DENIAL);
  }

  @Test
  void anErrorIsAPermitOnlyWhereTheDeviceFallsBack() {
    drill.revoke(drill.logIn(NO_FALLBACK, 1).command(20, UNAVAILABLE), 5);
    assertThat(drill.violations()).isEmpty();
    drill.revoke(drill.logIn(IOS, 1).command(20, UNAVAILABLE), 5);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  private void redeem(double at, double took, Answer answer) {
    drill
        .token(IOS, 1)
        .add(new Exchange(REDEEM, 0, 0, WEST_0, us(at), 0, (int) us(took), answer, ""));
  }
}
