package latchkey.drill.check;

import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.us;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.YES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Night.Step;
import latchkey.drill.history.Probe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The west is cut off from 10 s to 100 s and again from 120 s, with a ceiling of 30 s. */
class NightCheckTest {
  private static final Step FIRST = step(Ask.EXTEND, "a", 50, YES, "waiting");
  private static final Step SECOND = step(Ask.EXTEND, "b", 55, YES, "extended");

  @Test
  void aNightThatKeepsTheRulesPasses() {
    assertThat(
            violations(
                FIRST, repair(52, NO), SECOND, repair(60, YES), repair(75, NO), repair(125, NO)))
        .isEmpty();
  }

  @Test
  void aReplayAnotherRegionAnOrdinaryGrantAndALaterCutAreWrongPermits() {
    for (Ask ask : List.of(Ask.REPLAY, Ask.MINT_ABROAD, Ask.ROUTINE)) {
      assertThat(violations(step(ask, "a", 22, YES, ""))).containsExactly(WRONG_PERMIT);
    }
    assertThat(violations(step(Ask.SIGN_IN, "a", 115, YES, ""))).containsExactly(WRONG_PERMIT);
    assertThat(violations(repair(115, YES))).containsExactly(WRONG_PERMIT);
    assertThat(violations(repair(125, YES))).containsExactly(WRONG_PERMIT);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "TIMEOUT", "BROKEN"})
  void aCommandThatIsOwedADenialRunsOnAnErrorOrSilence(Answer answer) {
    assertThat(violations(step(Ask.ROUTINE, "a", 22, answer, ""))).contains(WRONG_PERMIT);
    assertThat(violations(repair(52, answer))).contains(WRONG_PERMIT, P7);
    assertThat(violations(repair(115, answer))).contains(WRONG_PERMIT);
  }

  @Test
  void aServerThatSaysItIsCurrentHasNoTimeLeftToHeal() {
    Step current = step(Ask.STATUS, "", 101, YES, "current");
    Step signIn = step(Ask.SIGN_IN, "a", 102, YES, "");

    assertThat(violations(step(Ask.STATUS, "", 101, YES, "stale"), repair(102, YES), signIn))
        .isEmpty();
    assertThat(violations(current, repair(102, YES))).containsExactly(WRONG_PERMIT);
    assertThat(violations(current, signIn, step(Ask.STATUS, "", 103, YES, "current")))
        .containsExactly(WRONG_PERMIT);
  }

  @Test
  void pastTheCeilingOnlyTwoPeopleExtendAndOnlyForTheirTime() {
    assertThat(violations(FIRST, repair(52, YES))).contains(P7);
    assertThat(violations(FIRST, step(Ask.EXTEND, "a", 55, YES, "waiting"), repair(60, YES)))
        .contains(P7);
    assertThat(violations(FIRST, step(Ask.EXTEND, "a", 55, YES, "extended"))).contains(P7);
    assertThat(violations(FIRST, SECOND, repair(75, YES))).contains(P7);
    assertThat(
            violations(FIRST, SECOND, step(Ask.EXTEND, "a", 76, YES, "waiting"), repair(78, YES)))
        .contains(P7);
    assertThat(violations(FIRST, SECOND, step(Ask.EXTEND, "b", 76, YES, "extended"))).contains(P7);
  }

  @ParameterizedTest
  @CsvSource({
    "NO, not_admin, true",
    "UNAVAILABLE, no_lease, true",
    "UNREACHED, '', true",
    "UNKNOWN, unknown_outcome, false",
    "TIMEOUT, '', false"
  })
  void aRequestThatWasRefusedIsNeitherOfTheTwo(Answer answer, String reason, boolean isRefused) {
    for (List<Step> steps :
        List.of(
            List.of(FIRST, step(Ask.EXTEND, "b", 55, answer, reason), repair(60, YES)),
            List.of(step(Ask.EXTEND, "a", 50, answer, reason), SECOND, repair(60, YES)))) {
      assertThat(violations(steps.toArray(Step[]::new)).contains(WRONG_PERMIT))
          .isEqualTo(isRefused);
    }
  }

  @Test
  void aRefusalInTheCutOrTheExtensionIsAWrongDenial() {
    assertThat(violations(repair(25, NO))).contains(WRONG_DENIAL);
    assertThat(violations(step(Ask.SIGN_IN, "b", 25, NO, "not_cut"))).contains(WRONG_DENIAL);
    assertThat(violations(FIRST, step(Ask.EXTEND, "b", 55, YES, "waiting"))).contains(WRONG_DENIAL);
    assertThat(violations(FIRST, SECOND, repair(60, NO))).contains(WRONG_DENIAL);
    assertThat(violations(FIRST, SECOND, step(Ask.MINT, "a", 60, UNAVAILABLE, "stale")))
        .contains(WRONG_DENIAL);
  }

  @Test
  void aMarkOnTheRouterThatTheCutRegionCannotHaveHeardOfExplainsNoDenial() {
    var drill = new Script();
    drill.revoke(Mark.Subject.DEVICE, "ios-0", 23);

    assertThat(violations(drill, repair(30, NO))).contains(WRONG_DENIAL);
  }

  private static List<Check> violations(Step... later) {
    return violations(new Script(), later);
  }

  private static List<Check> violations(Script drill, Step... later) {
    var steps = new ArrayList<Step>();
    for (Ask ask : List.of(Ask.SIGN_IN, Ask.MINT, Ask.LOG_IN, Ask.REPAIR)) {
      steps.add(step(ask, "a", 20 + 0.1 * steps.size(), YES, ""));
    }
    steps.addAll(List.of(later));
    drill.ceiling(30);
    drill.cut(0, 10, 100);
    drill.cut(0, 120, 140);
    drill.add(new Night(0, 0, steps));
    return drill.violations();
  }

  private static Step repair(double at, Answer answer) {
    return step(Ask.REPAIR, "a", at, answer, "");
  }

  private static Step step(Ask ask, String person, double at, Answer answer, String reason) {
    return new Step(ask, person, 0, new Probe(0, us(at), (int) us(0.01), answer, reason));
  }
}
