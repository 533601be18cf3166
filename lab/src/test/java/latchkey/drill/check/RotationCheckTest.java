package latchkey.drill.check;

import static latchkey.drill.check.Script.us;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Probe;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;
import latchkey.drill.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The old password's revocation is sent at 10 s, and saved at 11 s. */
class RotationCheckTest {
  @ParameterizedTest
  @CsvSource({
    "OLD_PASSWORD, 5, YES,",
    "OLD_PASSWORD, 5, NO, WRONG_DENIAL",
    "OLD_SHELL, 12, YES,",
    "OLD_SHELL, 12, NO,",
    "OLD_SHELL, 14, YES, P6 WRONG_PERMIT",
    "OLD_SHELL, 14, UNAVAILABLE, P6 WRONG_PERMIT",
    "OLD_SHELL, 14, TIMEOUT, P6 WRONG_PERMIT",
    "OLD_SHELL, 14, BROKEN, P6 WRONG_PERMIT",
    "OLD_PASSWORD, 14, YES, P6 WRONG_PERMIT",
    "NEW_PASSWORD, 14, YES,",
    "NEW_SHELL, 14, NO, WRONG_DENIAL",
    "ANOTHER_ADDRESS, 5, YES, WRONG_PERMIT"
  })
  void eachAnswerIsJudgedByItsTime(With with, double at, Answer answer, String broken) {
    assertThat(after(new Script(), with, at, answer).violations())
        .map(Check::name)
        .containsExactlyInAnyOrder(broken == null ? new String[0] : broken.split(" "));
  }

  @ParameterizedTest
  @EnumSource
  void noRequestMayGoUnanswered(With with) {
    Findings findings = after(new Script(), with, 5, Answer.TIMEOUT).findings();

    assertThat(findings.unexplained(Operation.PROBE)).isOne();
  }

  @Test
  void aDeadServerMayBeSilentButARegionThatHearsOfNoMarkMayNotDeny() {
    var killed = new Script();
    killed.hit(Fault.Action.KILL, "west-server-0", 13, 15);
    var cut = new Script();
    cut.cut(0, 8, 30);

    assertThat(after(killed, With.OLD_SHELL, 14, Answer.UNREACHED).violations()).isEmpty();
    assertThat(after(cut, With.OLD_SHELL, 14, Answer.NO).violations()).contains(Check.WRONG_DENIAL);
  }

  @ParameterizedTest
  @CsvSource({"4, NO, WRONG_DENIAL", "6, NO,", "6, YES,", "8, NO,", "8, YES, P6"})
  void aMarkOnItsDeviceEndsEvenTheNewPasswordsShell(double at, Answer answer, Check broken) {
    var drill = new Script();
    drill.revoke(Mark.Subject.DEVICE, "nxos-0", 5);

    assertThat(after(drill, With.NEW_SHELL, at, answer).violations())
        .matches(it -> broken == null ? it.isEmpty() : it.contains(broken));
  }

  private static Script after(Script drill, With with, double at, Answer answer) {
    var tries = List.of(tried(with, at, answer), tried(With.OLD_SHELL, 50, Answer.NO));
    drill.add(new Rotation(0, 1, us(10), us(11), tries));
    return drill;
  }

  private static Rotation.Try tried(With with, double at, Answer answer) {
    return new Rotation.Try(with, new Probe(0, us(at), (int) us(0.01), answer, ""));
  }
}
