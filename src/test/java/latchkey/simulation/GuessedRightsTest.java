package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Device;
import latchkey.model.Platform;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Holder;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;

/** Lines whose records fit both a good shell that is open and one that has ended. */
class GuessedRightsTest {
  private static final Device HOST = Population.device(WEST, Platform.LINUX);
  private static final Habits NO_STARTS_OR_TIMES = new Habits(false, true, true, false, false);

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
    world.history().box(SWITCH).setHabits(NO_STARTS_OR_TIMES);
    Shell ended = openWithNoStart(west);
    world.runFor(ofSeconds(30));
    Shell good = openWithNoStart(west);
    ended.close();

    world.runFor(ofSeconds(31));
    ended.stop();
    world.runFor(ofSeconds(6));

    assertThat(good.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void theLateStopOfAShortShellThatWasClosedEndsNoNewerOnesRights(long seed) {
    assertThat(commandAfterAStopThatFitsBoth(seed, true)).isEqualTo(PERMITTED);
  }

  @InWorlds
  @KnownIssue
  void theSameRecordEndsThemIfItIsTheNewerOnes(long seed) {
    assertThat(commandAfterAStopThatFitsBoth(seed, false)).isEqualTo(NO_LOGIN);
  }

  /** Either stop comes at the same moment, and says that its shell ran for 2 s. */
  private static Outcome commandAfterAStopThatFitsBoth(long seed, boolean isTheClosedOnes) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    world.history().box(SWITCH).setHabits(NO_STARTS_OR_TIMES);
    Shell closed = openWithNoStart(west);
    world.runFor(ofSeconds(2));
    closed.close();
    west.closeLineOf(closed);
    world.runFor(ofSeconds(30));
    Shell newer = openWithNoStart(west);
    world.runFor(ofSeconds(2));

    (isTheClosedOnes ? closed : newer).stop();
    world.runFor(ofSeconds(6));

    return newer.run("show version");
  }

  @InWorlds
  void aStopEndsItsShellThoughTheClockWasSetBackPastARestart(long seed) {
    assertThat(commandAfterRecordsFromBeforeARestart(seed, true)).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  @KnownIssue
  void theSameRecordsEndNoNewerShellIfTheyAreLate(long seed) {
    assertThat(commandAfterRecordsFromBeforeARestart(seed, false)).isEqualTo(PERMITTED);
  }

  /**
   * A start and a stop come after a new login, with times from before the box restarted. If they
   * are not that login's, they are those of an earlier login's first session, and its own start is
   * lost.
   */
  private static Outcome commandAfterRecordsFromBeforeARestart(long seed, boolean areTheNewOnes) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    Box box = world.history().box(SWITCH);
    box.setHabits(new Habits(true, true, true, true, false));
    Shell first = openWithNoStart(west);
    world.runFor(ofSeconds(2));
    first.close();
    first.another().start();
    world.runFor(ofSeconds(2));
    box.announce(box.restart(world), west.server()).awaitYes();
    world.runFor(ofSeconds(2));
    box.setClockError(areTheNewOnes ? first.openedMs() - world.scheduler().nowMs() : 0);
    Shell newer = openWithNoStart(west);

    Shell reported = areTheNewOnes ? newer : first;
    reported.start();
    world.runFor(ofSeconds(2));
    reported.stop();
    world.runFor(ofSeconds(6));

    return newer.run("show version");
  }

  @InWorlds
  void aLoggedOutShellKeepsNoRightsFromALaterLoginThatHasStopped(long seed) {
    var world = World.threeRegions(seed);

    assertThat(commandAfterALogoutAndALaterShell(world, false)).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void norIfItsExecWasSentTwiceAfterAnotherLoginShowedTheClock(long seed) {
    var world = World.threeRegions(seed);
    world.region(WEST).logIn(DEPLOY, SWITCH);

    assertThat(commandAfterALogoutAndALaterShell(world, true)).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  @KnownIssue
  void norIfItsExecWasSentTwiceAndNoClockIsKnown(long seed) {
    var world = World.threeRegions(seed);

    assertThat(commandAfterALogoutAndALaterShell(world, true)).isEqualTo(NO_LOGIN);
  }

  /** Each record has a time and comes at once, but no start beside a second place shows a clock. */
  private static Outcome commandAfterALogoutAndALaterShell(World world, boolean resendsTheExec) {
    var west = world.region(WEST);
    var run = new Holder(west.server(), west.signIn(BACKUP));
    Shell loggedOut = west.connect(run.signedIn(), SWITCH);
    loggedOut.redeemAt(west.server()).awaitYes();
    assertThat(loggedOut.exec()).isEqualTo(PERMITTED);
    if (resendsTheExec) {
      assertThat(loggedOut.exec()).isEqualTo(PERMITTED);
    }
    loggedOut.start();
    world.runFor(ofSeconds(6));
    assertThat(run.logOut()).isEqualTo(SAVED);
    world.runFor(ofSeconds(3));
    Shell later = openWithNoStart(west);
    assertThat(later.exec()).isEqualTo(PERMITTED);
    later.start();
    world.runFor(ofSeconds(2));

    later.stop();
    world.runFor(ofSeconds(6));

    return loggedOut.run("show version");
  }

  private static Shell openWithNoStart(Client client) {
    Shell shell = client.connect(client.signIn(BACKUP), SWITCH);
    shell.redeemAt(client.server()).awaitYes();
    shell.open();
    return shell;
  }

  private static Shell furtherSession(Shell first) {
    Shell further = first.another();
    further.setTask("pts-2");
    further.exec();
    further.start();
    return further;
  }
}
