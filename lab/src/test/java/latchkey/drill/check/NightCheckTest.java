package latchkey.drill.check;

import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.us;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Night.Step;
import org.junit.jupiter.api.Test;

/** The west is cut off from 10 s to 100 s and again from 120 s, with a ceiling of 30 s. */
class NightCheckTest {
  private static final String YES = "yes";
  private static final Step FIRST = step(Ask.EXTEND, "a", 50, YES);
  private static final Step SECOND = step(Ask.EXTEND, "b", 55, YES);

  @Test
  void aNightThatKeepsTheRulesPasses() {
    assertThat(
            violations(
                FIRST,
                repair(52, "no (stale)"),
                SECOND,
                repair(60, YES),
                repair(75, "no (stale)"),
                repair(125, "no (not_cut)")))
        .isEmpty();
  }

  @Test
  void aReplayAnotherRegionAnOrdinaryGrantAndALaterCutAreWrongPermits() {
    for (Ask ask : List.of(Ask.REPLAY, Ask.MINT_ABROAD, Ask.ROUTINE)) {
      assertThat(violations(step(ask, "a", 22, YES))).containsExactly(WRONG_PERMIT);
    }
    assertThat(violations(step(Ask.SIGN_IN, "a", 115, YES))).containsExactly(WRONG_PERMIT);
    assertThat(violations(repair(115, YES))).containsExactly(WRONG_PERMIT);
    assertThat(violations(repair(125, YES))).containsExactly(WRONG_PERMIT);
  }

  @Test
  void pastTheCeilingOnlyTwoPeopleExtendAndOnlyForTheirTime() {
    assertThat(violations(FIRST, repair(52, YES))).containsExactly(P7);
    assertThat(violations(FIRST, step(Ask.EXTEND, "a", 55, YES), repair(60, YES)))
        .containsExactly(P7);
    assertThat(violations(FIRST, SECOND, repair(75, YES))).containsExactly(P7);
    assertThat(violations(FIRST, SECOND, step(Ask.EXTEND, "a", 76, YES), repair(78, YES)))
        .containsExactly(P7);
  }

  @Test
  void aRefusalInTheCutOrTheExtensionIsAWrongDenial() {
    assertThat(violations(repair(25, "no (not_cut)"))).containsExactly(WRONG_DENIAL);
    assertThat(violations(FIRST, SECOND, repair(60, "no (stale)"))).containsExactly(WRONG_DENIAL);
  }

  private static List<Check> violations(Step... later) {
    var steps = new ArrayList<>(List.of(step(Ask.SIGN_IN, "a", 20, YES), repair(21, YES)));
    steps.addAll(List.of(later));
    var drill = new Script().ceiling(30);
    drill.cut(0, 10, 100);
    drill.cut(0, 120, 140);
    drill.add(new Night(0, steps));
    return drill.violations();
  }

  private static Step repair(double at, String answer) {
    return step(Ask.REPAIR, "a", at, answer);
  }

  private static Step step(Ask ask, String person, double at, String answer) {
    return new Step(ask, person, "west-server-0", 0, us(at), us(at + 0.01), answer);
  }
}
