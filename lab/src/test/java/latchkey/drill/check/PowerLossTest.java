package latchkey.drill.check;

import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.SHOW;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.BROKEN;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.TIMEOUT;
import static latchkey.drill.history.Answer.UNREACHED;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.KEPT_CONNECTION;
import static latchkey.drill.history.Exchange.Kind.COMMAND;
import static latchkey.drill.workload.Fault.Action.KILL;
import static latchkey.drill.workload.Fault.Action.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Exchange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The west is cut off throughout, so that every unexplained silence breaks P7. */
class PowerLossTest {
  private final Script drill = new Script();
  private final Script.Shell shell = drill.logIn(IOS, 1).command(11, UNREACHED).command(13, YES);

  @BeforeEach
  void cutTheRegion() {
    drill.cut(WEST, 5, 95);
  }

  @Test
  void itExplainsOneResetOfAKeptConnectionHoweverLate() {
    losePower(10);
    shell.add(reset(80, WEST_0));
    assertThat(drill.violations()).isEmpty();

    shell.add(reset(80.02, WEST_0));
    assertThat(drill.violations()).containsExactly(P7);
  }

  @Test
  void oneResetEndsEveryExchangeInFlight() {
    losePower(10);
    shell.add(reset(30, WEST_0));
    drill.logIn(IOS, 0.5).add(reset(30.005, WEST_0));

    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aResetWhileTheServerWasAwayIsThatOne() {
    losePower(10);
    shell.add(reset(10.5, WEST_0)).add(reset(30, WEST_0));

    assertThat(drill.violations()).containsExactly(P7);
  }

  @Test
  void eachLossExplainsItsOwnReset() {
    losePower(10);
    losePower(40);
    shell.add(reset(30, WEST_0)).command(43, YES).add(reset(60, WEST_0));

    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void itExplainsNoResetBeforeItOrAtAnotherServer() {
    losePower(10);
    shell.command(2, WEST_1, YES).add(reset(7, WEST_0)).add(reset(30, WEST_1));

    assertThat(drill.violations()).containsExactly(P7, P7);
  }

  @Test
  void itExplainsNoResetOfADeviceThatFirstCameAfterIt() {
    losePower(10);
    drill.logIn(NXOS, 20).add(reset(30, WEST_0));

    assertThat(drill.violations()).containsExactly(P7);
  }

  @Test
  void itExplainsNoOtherBreakSilenceOrDenialOnceTheServerIsBack() {
    losePower(10);
    shell.command(30, BROKEN).command(31, TIMEOUT).command(32, NO);

    assertThat(drill.violations()).containsExactly(P7, P7, P7, WRONG_DENIAL);
  }

  @Test
  void aKillClosesItsConnectionsAndSoExplainsNoLateReset() {
    drill.hit(KILL, "west-server-0", 10, 12);
    shell.add(reset(30, WEST_0));

    assertThat(drill.violations()).containsExactly(P7);
  }

  private void losePower(double at) {
    drill.hit(POWER_LOSS, "west-server-0", at, at + 2);
  }

  private static Exchange reset(double at, int server) {
    return new Exchange(COMMAND, SHOW, 0, server, us(at), 0, 10_000, BROKEN, KEPT_CONNECTION);
  }
}
