package latchkey.drill.check;

import static latchkey.drill.check.Check.P3;
import static latchkey.drill.check.Check.P4;
import static latchkey.drill.check.Check.P7;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.ALICE;
import static latchkey.drill.check.Script.BACKUP;
import static latchkey.drill.check.Script.CENTRAL;
import static latchkey.drill.check.Script.EAST_0;
import static latchkey.drill.check.Script.STEP;
import static latchkey.drill.check.Script.WEST;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.UNAVAILABLE;
import static latchkey.drill.history.Answer.YES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SignInCheckTest {
  private final Script drill = new Script();

  @Test
  void aRefusedReplayTestsP3() {
    drill.signIn(ALICE, STEP, 1, WEST_0, NO);
    drill.signIn(ALICE, STEP, 1.005, EAST_0, YES);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P3)).isEqualTo(1);
  }

  @Test
  void twoSignInsWithOneStepBreakP3() {
    drill.signIn(ALICE, STEP, 1, WEST_0, YES);
    drill.signIn(ALICE, STEP, 1.005, EAST_0, YES);

    assertThat(drill.violations()).containsExactly(P3, WRONG_PERMIT);
  }

  @Test
  void anEarlierStepIsSpentToo() {
    drill.signIn(ALICE, STEP + 1, 1, WEST_0, YES);
    drill.signIn(ALICE, STEP, 2, EAST_0, YES);

    assertThat(drill.violations()).containsExactly(P3, WRONG_PERMIT);
  }

  @Test
  void aFreshCodeMustSignInUnlessItsTimeHasPassed() {
    drill.signIn(ALICE, STEP, 70, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.signIn(ALICE, STEP + 2, 71, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void aCutRegionMustRefuseCodes() {
    drill.cut(WEST, 5, 20);
    drill.signIn(ALICE, STEP, 6, WEST_0, UNAVAILABLE);
    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P4)).isEqualTo(1);

    drill.signIn(ALICE, STEP, 7, WEST_0, YES);
    assertThat(drill.violations()).containsExactly(P4);
  }

  @Test
  void oneCutLinkLeavesAMajority() {
    drill.cutLink(WEST, CENTRAL, 5, 20);
    drill.signIn(ALICE, STEP, 7, WEST_0, YES);

    assertThat(drill.violations()).isEmpty();
    assertThat(drill.findings().checked(P4)).isZero();
  }

  @Test
  void aJobSignsInThroughACut() {
    drill.cut(WEST, 5, 20);
    drill.signIn(BACKUP, 0, 10, WEST_0, UNAVAILABLE);

    assertThat(drill.violations()).containsExactly(P7);
  }
}
