package latchkey.drill.check;

import static latchkey.drill.check.Check.P5;
import static latchkey.drill.check.Check.P8;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.UNKNOWN;
import static latchkey.drill.history.Answer.YES;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeCheckTest {
  private final Script drill = new Script();

  @Test
  void aChangeRefusedInACutLeavesItsLoginAlive() {
    drill.cut(WEST, 2, 30);
    var shell = drill.logIn(IOS, 1).command(50, YES);
    drill.tryToRevoke(5, WEST_0, UNAVAILABLE, shell);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P8)).isEqualTo(2);

    shell.command(51, NO);
    assertThat(drill.violations()).containsExactly(P8, WRONG_DENIAL);
  }

  @Test
  void savedInACutBreaksP5AndP8() {
    drill.cut(WEST, 2, 30);
    drill.tryToRevoke(5, WEST_0, YES);

    assertThat(drill.violations()).containsExactly(P5, P8);
  }

  @Test
  void silenceInACutIsNoVisibleFailure() {
    drill.cut(WEST, 2, 30);
    drill.tryToRevoke(5, WEST_0, TIMEOUT);

    assertThat(drill.violations()).containsExactly(P8);
  }

  @ParameterizedTest
  @EnumSource(names = {"YES", "NO"})
  void anUnknownChangeMayApplyOrNot(Answer answer) {
    drill.tryToRevoke(
        5,
        WEST_0,
        UNKNOWN,
        drill.logIn(IOS, 1).command(10, answer),
        drill.logIn(NXOS, 1).command(20, answer));

    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void anUnknownChangeMayNotHalfApply() {
    drill.tryToRevoke(
        5,
        WEST_0,
        UNKNOWN,
        drill.logIn(IOS, 1).command(10, NO),
        drill.logIn(NXOS, 1).command(20, YES));

    assertThat(drill.violations()).containsExactly(P8);
  }

  @Test
  void anIndexGivenTwiceShowsALostChange() {
    drill.tryToRevoke(5, WEST_0, YES);
    drill.tryToRevoke(6, WEST_0, YES);
    assertThat(drill.violations()).isEmpty();

    drill.forgetIndexes();
    drill.tryToRevoke(7, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(P5);
  }
}
