package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Device;
import latchkey.model.Platform;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;

/** Good shells that are denied, because their records are also those of a line that has ended. */
class GuessedRightsTest {
  private static final Device HOST = Population.device(WEST, Platform.LINUX);

  @InWorlds
  @KnownIssue
  void aLinuxSessionWhoseStartWasLostOutlastsTheFirst(long seed) {
    var world = World.threeRegions(seed);
    Shell first = world.region(WEST).logIn(BACKUP, HOST);
    Shell further = first.another();
    further.exec();
    further.open();

    first.stop();
    world.runFor(ofSeconds(6));

    assertThat(further.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  @KnownIssue
  void soDoesOneWhoseStartLooksLikeACopy(long seed) {
    var world = World.threeRegions(seed);
    world.history().box(HOST).setHabits(new Habits(true, true, true, false, true));
    Shell first = world.region(WEST).logIn(BACKUP, HOST);
    furtherSession(first).stop();
    Shell twin = furtherSession(first);

    first.stop();
    world.runFor(ofSeconds(6));

    assertThat(twin.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  @KnownIssue
  void theLateStopOfAnExpiredShellWithNoStartEndsNoNeighboursRights(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "60s"));
    var west = world.region(WEST);
    world.history().box(SWITCH).setHabits(new Habits(false, true, true, false, false));
    Shell ended = west.connect(west.signIn(BACKUP), SWITCH);
    ended.redeem();
    ended.open();
    world.runFor(ofSeconds(30));
    Shell good = west.connect(west.signIn(BACKUP), SWITCH);
    good.redeem();
    ended.close();

    world.runFor(ofSeconds(31));
    ended.stop();
    world.runFor(ofSeconds(6));

    assertThat(good.run("show version")).isEqualTo(PERMITTED);
  }

  private static Shell furtherSession(Shell first) {
    Shell further = first.another();
    further.setTask("pts-2");
    further.exec();
    further.start();
    return further;
  }
}
