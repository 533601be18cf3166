package latchkey.simulation;

import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.model.AdminRight;
import latchkey.model.Authority;
import latchkey.model.Edit;
import latchkey.model.Principal;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class GuessedPasswordsTest {
  @Test
  @KnownIssue
  void aHelpDeskIsNotShownTheLockThatOnlyAnEngineersRightPasswordEarns() {
    var west = World.threeRegions(1).region(WEST);
    west.apply(
        new Edit.PutPrincipal(
            new Principal(
                DEPLOY,
                Principal.Kind.JOB,
                List.of(),
                false,
                List.of(AdminRight.UNLOCK),
                List.of())));

    assertThat(Authority.of(west.server().view().estate(), DEPLOY).seesCodeLockOn(ALICE)).isFalse();
  }
}
