package latchkey.drill.check;

import static latchkey.drill.check.Check.P3;
import static latchkey.drill.check.Check.P6;
import static latchkey.drill.check.Check.WRONG_DENIAL;
import static latchkey.drill.check.Check.WRONG_PERMIT;
import static latchkey.drill.check.Script.ALICE;
import static latchkey.drill.check.Script.IOS;
import static latchkey.drill.check.Script.STEP;
import static latchkey.drill.check.Script.WEST_0;
import static latchkey.drill.history.Answer.NO;
import static latchkey.drill.history.Answer.YES;
import static latchkey.drill.workload.Fault.Action.WIPE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The directory has no disk from 10 s, is launched again at 20 s, and is back at 25 s. */
class RestoreCheckTest {
  private final Script drill = new Script();

  RestoreCheckTest() {
    drill.hit(WIPE, "west-directory", 10, 20);
    drill.hit(WIPE, "central-directory", 10, 25);
  }

  @Test
  void anOlderShellWorksUntilTheRestoreAndNeverAfterIt() {
    loseTheThirdDisk();
    var shell = drill.logIn(IOS, 1).command(15, YES).command(21, NO).command(50, NO);
    assertThat(drill.violations()).isEmpty();

    shell.command(16, NO).command(51, YES);
    assertThat(drill.violations()).contains(WRONG_DENIAL, P6);
  }

  @Test
  void aSignInFromDuringTheRestoreMustGoOnWorkingOnceItHasWorkedAfterIt() {
    loseTheThirdDisk();
    drill.mint(drill.jobSignIn(21), IOS, 30, NO);
    assertThat(drill.violations()).isEmpty();

    String signIn = drill.jobSignIn(22);
    drill.mint(signIn, IOS, 30, YES);
    drill.mint(signIn, IOS, 60, NO);
    drill.logIn(IOS, 26).command(27, NO);
    assertThat(drill.findings().violations(WRONG_DENIAL)).isEqualTo(2);
  }

  @Test
  void onlyTheCodesUpToTheNextStepAreSpent() {
    loseTheThirdDisk();
    drill.signIn(ALICE, STEP + 1, 45, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.signIn(ALICE, STEP + 2, 65, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  @Test
  void thoseCodesSignNobodyIn() {
    loseTheThirdDisk();
    drill.signIn(ALICE, STEP + 1, 45, WEST_0, YES);
    assertThat(drill.violations()).contains(WRONG_PERMIT, P3);
  }

  @Test
  void theAdminsSignInSavesChangesUntilTheRestoreAndNoneAfterIt() {
    loseTheThirdDisk();
    drill.tryToRevoke(5, WEST_0, YES);
    drill.tryToRevoke(50, WEST_0, NO);
    assertThat(drill.violations()).isEmpty();

    drill.tryToRevoke(6, WEST_0, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);

    drill.tryToRevoke(26, WEST_0, YES);
    assertThat(drill.violations()).contains(WRONG_PERMIT, P6);
  }

  @Test
  void theLossOfTwoDisksEndsNothing() {
    drill.logIn(IOS, 1).command(50, NO);
    assertThat(drill.violations()).containsExactly(WRONG_DENIAL);
  }

  private void loseTheThirdDisk() {
    drill.hit(WIPE, "east-directory", 10, 20);
  }
}
