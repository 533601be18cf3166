package latchkey.drill.check;

import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NO_FALLBACK;
import static latchkey.drill.check.Script.SHOW;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.BROKEN;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.KEPT_CONNECTION;
import static latchkey.drill.history.Exchange.Kind.COMMAND;
import static latchkey.drill.history.Exchange.Kind.COMMAND_RECORD;
import static latchkey.drill.history.Exchange.Kind.STOP_RECORD;
import static latchkey.drill.workload.Fault.Action.KILL;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.drill.history.Exchange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The west is cut off throughout, so that every unexplained silence breaks P7. */
class HangUpsTest {
  private final Script drill = new Script();
  private final Script.Shell shell = drill.logIn(NO_FALLBACK, 1);

  @BeforeEach
  void cutTheRegion() {
    drill.cut(WEST, 5, 500);
  }

  @Test
  void eachStartOfAServerExplainsOneForEachDevice() {
    drill.hit(KILL, "west-server-0", 20, 21);
    beBusy(9, 29);
    shell.add(broken(COMMAND_RECORD, 10, "")).command(22, YES).add(broken(COMMAND_RECORD, 30, ""));
    assertThat(drill.violations()).isEmpty();

    shell.add(broken(COMMAND_RECORD, 31, ""));
    assertThat(drill.violations()).containsExactly(P7);
  }

  @Test
  void nothingElseThatBreaksIsOne() {
    beBusy(9);
    shell.add(broken(COMMAND, 10, "")).add(broken(COMMAND_RECORD, 11, KEPT_CONNECTION));
    shell.add(broken(STOP_RECORD, 12, ""));
    drill.logIn(IOS, 1).add(broken(COMMAND_RECORD, 10, ""));

    assertThat(drill.violations()).containsExactly(P7, P7, P7, P7);
  }

  @Test
  void aServerThatHasRunForLongHangsUpOnNobody() {
    beBusy(360);
    shell.add(broken(COMMAND_RECORD, 361, ""));

    assertThat(drill.violations()).containsExactly(P7);
  }

  @Test
  void norDoesOneWithLittleToDo() {
    beBusy(6);
    shell.add(broken(COMMAND_RECORD, 10, ""));

    assertThat(drill.violations()).containsExactly(P7);
  }

  private void beBusy(double... ats) {
    for (double at : ats) {
      for (int i = 0; i < HangUps.LEAST_PERMITS; i++) {
        shell.command(at + i / 1000.0, YES);
      }
    }
  }

  private static Exchange broken(Exchange.Kind kind, double at, String reason) {
    return new Exchange(kind, SHOW, 0, WEST_0, us(at), 0, 1000, BROKEN, reason);
  }
}
