package latchkey.drill.check;

import static latchkey.drill.check.Check.P12;
import static latchkey.drill.check.Check.P14;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Script.EAST;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.SHOW;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNREACHED;
import static latchkey.drill.history.Answer.YES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.SignIn;
import latchkey.drill.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
  private final Script drill = new Script();

  @Test
  void aMintMayBeRefusedOnlyWhileItsOwnRegionIsOverloaded() {
    drill.overload(WEST, 20, 30);
    drill.overload(EAST, 40, 50);
    drill.refusedMint(25, "overloaded");
    drill.refusedMint(31.9, "overloaded");
    assertThat(drill.findings().unexplained(Operation.MINT)).isZero();

    drill.refusedMint(5, "overloaded");
    drill.refusedMint(15, "overloaded");
    drill.refusedMint(25, "throttled");
    drill.refusedMint(25, "no_store");
    drill.refusedMint(32.1, "overloaded");
    drill.refusedMint(45, "overloaded");
    assertThat(drill.findings().unexplained(Operation.MINT)).isEqualTo(6);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void overloadExcusesNoRefusedRevocation() {
    drill.overload(WEST, 20, 30);
    drill.refusedChange(25, "overloaded");

    assertThat(drill.findings().unexplained(Operation.REVOKE)).isOne();
  }

  @Test
  void aGoodCommandThatIsDeniedUnansweredOrLateBreaksP14() {
    drill.overload(WEST, 20, 30);
    var shell = drill.logIn(IOS, 1).add(permit(21, 2)).add(permit(50, 2.5));
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P14)).isOne();

    shell.add(permit(22, 2.01)).command(25, TIMEOUT).denied(26, WEST_0, "overloaded");
    assertThat(drill.violations()).containsExactly(P14, P14, P14, WRONG_DENIAL);
    assertThat(drill.findings().sawWrongYes()).isFalse();
  }

  @Test
  void aRestartedServerMayRefuseMintsForTenSecondsButLeavesNoCommandUnanswered() {
    drill.hit(Fault.Action.KILL, "west-server-0", 20, 21);
    var shell = drill.logIn(IOS, 1).command(22, UNREACHED).command(25, YES);
    drill.refusedMint(34, "overloaded");
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().unexplained(Operation.MINT)).isZero();

    shell.command(24, TIMEOUT);
    drill.refusedMint(36, "overloaded");
    assertThat(drill.violations()).containsExactly(P14);
    assertThat(drill.findings().unexplained(Operation.MINT)).isOne();
  }

  @Test
  void aColdServerBesideABadMemberMustRefuseAMintWithinTwoSeconds() {
    drill.hit(Fault.Action.KILL, "west-server-1", 20, 21);
    drill.hit(Fault.Action.PAUSE, "west-store-0-1", 15, 40);
    drill.refusedMint(25, 2, "overloaded");
    assertThat(drill.violations()).isEmpty();

    drill.refusedMint(25, 2.1, "overloaded");
    assertThat(drill.violations()).containsExactly(P12);

    drill.overload(WEST, 24, 26);
    assertThat(drill.violations()).containsExactly(P12);
  }

  @Test
  void fullCpusExcuseNoRefusalInACutInAFloodOrBesideABadMember() {
    drill.overload(WEST, 0, 100);
    drill.cut(WEST, 10, 20);
    drill.flood(40);
    drill.hit(Fault.Action.PAUSE, "west-store-0-1", 60, 70);
    drill.refusedMint(5, "overloaded");
    assertThat(drill.violations()).isEmpty();

    drill.refusedMint(15, "overloaded");
    drill.refusedMint(45, "overloaded");
    drill.refusedMint(65, "overloaded");
    assertThat(drill.violations()).containsExactly(Check.P7, Check.P10, P12);
    assertThat(drill.findings().unexplained(Operation.MINT)).isEqualTo(3);
  }

  @Test
  void theSetUpExcusesNothing() {
    drill.refusedMint(-5, "overloaded");
    assertThat(drill.findings().unexplained(Operation.MINT)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"18, 1", "20.5, 0", "29.9, 0", "31, 1"})
  void anUnsentRequestIsExplainedOnlyIfItsServerWasAwayWhenItsWaitBegan(double at, int left) {
    drill.hit(Fault.Action.PAUSE, "west-server-0", 20, 30);
    var unsent = new Call(WEST_0, us(at), 0, (int) us(3), Answer.NOT_SENT, 0, "", "", 0);
    drill.add(new SignIn(Script.BACKUP, 0, false, List.of(unsent)));
    assertThat(drill.findings().unexplained(Operation.SIGN_IN)).isEqualTo(left);
  }

  private static Exchange permit(double at, double tookS) {
    return new Exchange(
        Exchange.Kind.COMMAND, SHOW, 0, WEST_0, us(at), 0, (int) us(tookS), YES, "");
  }
}
