package latchkey.drill.check;

import static latchkey.drill.check.Check.P15;
import static latchkey.drill.check.Script.us;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.drill.history.ShutOut;
import org.junit.jupiter.api.Test;

class ShutOutCheckTest {
  private static final List<String> SAVED = List.of("operator");
  private static final ShutOut.Probe DENIED = probe(20, false);

  @Test
  void aYesBeforeTheDeadlineIsAllowed() {
    assertThat(violations(List.of(probe(11.9, true), DENIED), SAVED, 7)).isEmpty();
  }

  @Test
  void aLockThatIsLiftedLostLeftLocalSavedTwiceOrNeverTriedBreaksP15() {
    assertThat(violations(List.of(probe(12, true), DENIED), SAVED, 7)).containsExactly(P15);
    assertThat(violations(List.of(DENIED), List.of())).containsExactly(P15);
    assertThat(violations(List.of(DENIED), List.of("local:west"))).containsExactly(P15);
    assertThat(violations(List.of(DENIED), SAVED, 7, 8)).containsExactly(P15);
    assertThat(violations(List.of(), SAVED, 7)).containsExactly(P15);
  }

  private static List<Check> violations(
      List<ShutOut.Probe> probes, List<String> locks, long... savedAt) {
    var drill = new Script();
    drill.add(new ShutOut("intruder-0", us(10), probes, locks, savedAt));
    return drill.violations();
  }

  private static ShutOut.Probe probe(double at, boolean granted) {
    return new ShutOut.Probe("west-server-0", "command", us(at), granted);
  }
}
