package latchkey.drill.check;

import static latchkey.drill.check.Script.us;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The old password's revocation is sent at 10 s, and saved at 11 s. */
class RotationCheckTest {
  @ParameterizedTest
  @CsvSource({
    "OLD_PASSWORD, 5, true,",
    "OLD_PASSWORD, 5, false, WRONG_DENIAL",
    "OLD_SHELL, 12, true,",
    "OLD_SHELL, 12, false,",
    "OLD_SHELL, 14, true, P6",
    "OLD_PASSWORD, 14, true, P6",
    "NEW_PASSWORD, 14, true,",
    "NEW_SHELL, 14, false, WRONG_DENIAL",
    "ANOTHER_ADDRESS, 5, true, WRONG_PERMIT"
  })
  void eachAnswerIsJudgedByItsTime(With with, double at, boolean granted, Check broken) {
    var drill = new Script();
    var tries = List.of(tried(with, at, granted), tried(With.OLD_SHELL, 20, false));
    drill.add(new Rotation(0, us(10), us(11), tries));

    assertThat(drill.violations()).isEqualTo(broken == null ? List.of() : List.of(broken));
  }

  private static Rotation.Try tried(With with, double at, boolean granted) {
    return new Rotation.Try(with, "west-server-0", us(at), us(at + 0.01), granted);
  }
}
