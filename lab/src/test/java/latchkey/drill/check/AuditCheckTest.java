package latchkey.drill.check;

import static latchkey.drill.check.Check.P13;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.NXOS;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_1;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.history.Exchange.Kind.COMMAND_RECORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Search;
import latchkey.drill.history.Search.Found;
import latchkey.drill.history.Trace;
import latchkey.drill.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditCheckTest {
  private final Script drill = new Script();
  private final List<Found> found = new ArrayList<>();

  AuditCheckTest() {
    var shell = drill.logIn(IOS, 1);
    shell.send(COMMAND_RECORD, 0, 2, WEST_1, YES).send(COMMAND_RECORD, 0, 3, WEST_1, YES);
    shell.send(COMMAND_RECORD, 0, 4, WEST_1, UNAVAILABLE);
    drill.revoke(shell, 5);
    for (var trace :
        List.of(
            new Trace(Trace.Kind.SIGN_IN, "sign-in:0:backup"),
            new Trace(Trace.Kind.MINT, shell.token()),
            new Trace(Trace.Kind.REDEEM, shell.token()),
            new Trace(Trace.Kind.CHANGE, "1"),
            new Trace(Trace.Kind.MARK, "1"),
            Trace.account("start", "backup", "ios-0", "west-server-0"))) {
      found.add(new Found(trace, 1));
    }
    found.add(new Found(Trace.account("command", "backup", "ios-0", "west-server-1"), 2));
  }

  @Test
  void onlyWhatWasAcknowledgedMustBeFound() {
    search(1);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P13)).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void anyOneMissingRecordBreaksP13(int lost) {
    found.set(lost, new Found(found.get(lost).trace(), found.get(lost).records() - 1));
    search(1);
    assertThat(drill.violations()).containsExactly(P13);
  }

  @Test
  void aDeviceOutsideTheSampleIsNoCase() {
    drill.mint("sign-in:0:backup", NXOS, 9, YES);
    search(2);
    assertThat(drill.violations()).isEmpty();
  }

  @Test
  void aMissingRecordOfTheSetUpBreaksItToo() {
    drill.mint("sign-in:0:backup", IOS, -0.5, YES);
    search(1);
    assertThat(drill.violations()).contains(P13);
  }

  @Test
  void aRegionMayFailToAnswerOnlyWhileAFaultLasts() {
    found.removeIf(it -> it.trace().kind() == Trace.Kind.ACCOUNT);
    search(1, "west");
    assertThat(drill.violations()).containsExactly(P13, P13, P13);

    long never = FaultSpan.NEVER;
    long atUs = Script.us(90);
    drill.add(
        new FaultSpan(
            Fault.Action.CUT_REGION, WEST, -1, false, List.of(), atUs, atUs, never, never));
    assertThat(drill.violations()).isEmpty();
  }

  private void search(int stride, String... unanswered) {
    drill.add(new Search(stride, List.of(unanswered), found, Script.us(60)));
  }
}
