package latchkey.drill.check;

import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.LINUX;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.history.Exchange.Kind.START_RECORD;
import static latchkey.drill.history.Mark.Subject.SIGN_IN;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Mark;
import org.junit.jupiter.api.Test;

class LogoutTest {
  private final Script drill = new Script();
  private final String signIn = drill.jobSignIn(0.5);

  @Test
  void aLogoutKillsItsSignInAndItsUnspentTokens() {
    drill.mint(signIn, IOS, 4, YES).send(REDEEM, 0, 8, WEST_0, YES);
    logOut(5);
    drill.mint(signIn, IOS, 8, YES);

    assertThat(drill.violations()).containsExactly(P6, P6, WRONG_PERMIT, WRONG_PERMIT);
  }

  @Test
  void aLogoutExpiresItsLoginsWithinTheDeadline() {
    var shell = logIn(NXOS).command(5.5, NO).command(6, YES).command(8, NO);
    logOut(5);
    assertThat(drill.violations()).isEmpty();

    shell.command(9, YES);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aLogoutBarsNoOtherRunOfTheJob() {
    logIn(NXOS).command(8, YES);
    var other = drill.logIn(NXOS, 2).command(8, YES);
    logOut(5);
    assertThat(drill.violations()).isEmpty();

    other.command(9, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aLogoutAbsorbsNoLaterRevocationWhateverAddressALinuxShellHas() {
    logIn(LINUX);
    drill.from("192.0.2.77").logIn(LINUX, 2).command(9, YES);
    logOut(5);
    drill.revoke(SIGN_IN, signIn, 6);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  private Script.Shell logIn(int device) {
    return drill
        .mint(signIn, device, 1, YES)
        .send(REDEEM, 0, 1.1, WEST_0, YES)
        .send(START_RECORD, 0, 1.2, WEST_0, YES);
  }

  private void logOut(double at) {
    drill.mark(Mark.Kind.LOGOUT, SIGN_IN, signIn, at);
  }
}
