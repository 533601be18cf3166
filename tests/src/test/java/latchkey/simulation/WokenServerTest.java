package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A far server last saw a port revoked, and wakes from a pause to a new login's command there. */
class WokenServerTest {
  private static final String COMMAND = "show version";

  private final World world = World.threeRegions(1);
  private final Client far = world.region(EAST);

  @Test
  @KnownIssue
  void itPermitsTheCommand() {
    assertThat(wakeToACommandOf(newLogin()).await()).isEqualTo(PERMITTED);
  }

  /** This one it could have known of, had it read its dead lines again. */
  @Test
  @KnownIssue
  void alsoIfTheLoginCameLongBeforeThePause() {
    Shell later = newLogin();
    far.server().process().resume();
    world.runFor(ofSeconds(15));
    far.server().process().pause();

    assertThat(wakeToACommandOf(later).await()).isEqualTo(PERMITTED);
  }

  @Test
  void itPermitsOneASecondLater() {
    Shell later = newLogin();
    wakeToACommandOf(later);
    world.runFor(ofSeconds(1));

    assertThat(far.run(later, COMMAND)).isEqualTo(PERMITTED);
  }

  /** The denial is owed, and only its reason is old. */
  @Test
  @KnownIssue
  void itNamesNoLockThatWasLifted() {
    Client home = world.region(WEST);
    Shell ended = home.logIn(MONITOR, ROUTER);
    long lock = home.lock(Subject.principal(MONITOR));
    world.runFor(ofSeconds(2));
    far.run(ended, COMMAND);
    home.unlock(Subject.principal(MONITOR), lock);
    world.runFor(ofSeconds(2));
    far.server().process().pause();

    assertThat(wakeToACommandOf(ended).await()).isEqualTo(REVOKED);
  }

  /** A look-up opens nothing, so it can wait for the true answer. */
  @Test
  void itRepeatsNoOldDenialToALookUp() {
    Client home = world.region(WEST);
    Shell ended = home.logIn(MONITOR, Population.device(WEST, Platform.LINUX));
    assertThat(home.revoke(MONITOR)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(ended.execAt(far.server()).await()).isEqualTo(Outcome.BARRED);
    far.server().process().pause();
    world.runFor(ofSeconds(2));

    Attempt<?> lookUp = ended.execAt(far.server());
    far.server().process().resume();

    assertThat(lookUp.await()).isEqualTo(Outcome.BARRED);
  }

  private Shell newLogin() {
    Client home = world.region(WEST);
    Shell revoked = home.open(home.connect(home.signIn(MONITOR), ROUTER, "tty9"));
    assertThat(home.revoke(MONITOR)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(far.run(revoked, COMMAND)).isEqualTo(REVOKED);
    far.server().process().pause();
    return home.open(home.connect(home.signIn(MONITOR), ROUTER, "tty9"));
  }

  private Attempt<?> wakeToACommandOf(Shell shell) {
    world.runFor(ofSeconds(2));
    Attempt<?> command = shell.runAt(far.server(), COMMAND);
    far.server().process().resume();
    return command;
  }
}
