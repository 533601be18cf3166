package latchkey.drill.check;

import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.CONFIGURE;
import static latchkey.drill.check.Script.EAST;
import static latchkey.drill.check.Script.EAST_0;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.JUNOS;
import static latchkey.drill.check.Script.LINUX;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.SHOW;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.COMMAND;
import static latchkey.drill.history.Exchange.Kind.EXEC;
import static latchkey.drill.history.Exchange.Kind.LOOK_UP;
import static latchkey.drill.history.Exchange.Kind.PROBE;
import static latchkey.drill.history.Exchange.Kind.REDEEM;
import static latchkey.drill.history.Exchange.Kind.REUSE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineTest {
  private final Script drill = new Script();

  @Test
  void theRoleDecidesACommandOnALiveLogin() {
    var shell = drill.logIn(IOS, 1).command(2, YES).send(COMMAND, CONFIGURE, 3, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    shell.command(4, NO).send(COMMAND, CONFIGURE, 5, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(WRONG_PERMIT, WRONG_DENIAL);
  }

  @Test
  void anExpiredLoginMustBeDenied() {
    drill.logIn(IOS, 1).command(600.5, NO).command(603, YES);

    assertThat(drill.violations()).containsExactly(WRONG_PERMIT);
  }

  @Test
  void onlyLinuxLooksAUserUpWithoutALogin() {
    drill.token(LINUX, 1).send(LOOK_UP, 0, 1, WEST_0, YES);
    assertThat(drill.violations()).isEmpty();

    drill.token(IOS, 1).send(EXEC, 0, 1, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(WRONG_PERMIT);
  }

  @Test
  void anUnansweredReuseOfARefusedTokenBarsNothing() {
    drill.cut(EAST, 7, 20);
    drill.revoke(
        drill.token(NXOS, 1).send(REDEEM, 0, 6, WEST_0, NO).send(REUSE, 1, 8, EAST_0, TIMEOUT), 2);
    drill.token(NXOS, 30).send(REDEEM, 0, 30, WEST_0, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aGoodLoginMayNotReviveARevokedShellOnItsLine() {
    drill.revoke(drill.logIn(NXOS, 1), 5);
    drill.logIn(NXOS, 10).command(11, YES);

    assertThat(drill.violations()).containsExactly(P6, P6, WRONG_PERMIT, WRONG_PERMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {IOS, JUNOS})
  void someLinesAreNeverBarred(int device) {
    drill.revoke(drill.logIn(device, 1), 5);
    drill.logIn(device, 10).send(EXEC, 0, 11, WEST_0, NO);

    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aReplacedLoginDoesNotExcuseAPermit() {
    drill.logIn(IOS, 1);
    drill.revoke(drill.logIn(IOS, 2).command(10, YES), 5);

    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
  }

  @Test
  void aRefusedSessionMayRideOnALiveLoginOfItsLine() {
    var refused =
        drill.token(NXOS, 2).send(REDEEM, 0, 6, WEST_0, NO).send(PROBE, SHOW, 7, WEST_0, YES);
    drill.revoke(refused, 3);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);

    drill.logIn(NXOS, 1);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aBarExplainsALoginThatRacedTheMarkAndNoLaterOne() {
    drill.revoke(drill.logIn(NXOS, 1), 5);
    drill.token(NXOS, 6.9).send(REDEEM, 0, 9, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();
    drill.token(NXOS, 7.1).send(REDEEM, 0, 9, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aNumberedNameHasLinesOfItsOwn() {
    drill.revoke(drill.logIn(NXOS, 1), 5);
    var fresh = drill.named("backup+1").logIn(NXOS, 6).command(20, YES);
    assertThat(drill.violations()).isEmpty();
    fresh.command(21, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 700})
  void aRevokedShellGetsNoPermitLongAfterItsLoginExpired(double markedAt) {
    var old = drill.logIn(NXOS, 1);
    drill.revoke(old, markedAt);
    drill.token(NXOS, 2000).send(REDEEM, 0, 2000, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(P6, WRONG_PERMIT);
    old.command(2001, YES);
    assertThat(drill.violations()).containsExactly(P6, P6, WRONG_PERMIT, WRONG_PERMIT);
    assertThat(drill.findings().revokedAndExpired()).isEqualTo(1);
  }

  @Test
  void anExpiredShellWorksOnlyWhileALiveOneMayShareItsLine() {
    var old = drill.logIn(NXOS, 1).command(705, YES).command(714.9, YES);
    drill.logIn(NXOS, 700).stop(710, YES);
    assertThat(drill.violations()).isEmpty();
    old.command(1303, YES);
    assertThat(drill.violations()).containsExactly(WRONG_PERMIT);
  }

  @Test
  void aPortIsSharedWithALoginThatCameAfterTheTokensMint() {
    drill.token(IOS, 1).send(REDEEM, 0, 4, WEST_0, YES).command(10, NO);
    drill.revoke(drill.logIn(IOS, 2), 5);
    assertThat(drill.violations()).isEmpty();
    drill.logIn(IOS, 11).command(12, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void checkingAShareOfTheDevicesAtATimeFindsTheSame() {
    drill.revoke(drill.logIn(NXOS, 1), 5);
    drill.logIn(NXOS, 2).command(6, NO);
    drill.logIn(IOS, 2).command(6, NO);

    assertThat(Checker.check(drill.history(), 1).findings())
        .usingRecursiveComparison()
        .isEqualTo(drill.findings());
  }
}
