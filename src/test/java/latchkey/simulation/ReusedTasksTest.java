package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.World;

/** Shells that have one task id in turn, as on NX-OS. */
class ReusedTasksTest {
  @InWorlds
  void twoStopsEndTwoShellsThoughTheNewerOnesCameFirstAndFromItsFirstSecond(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    var former = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(3));
    former.close();
    world.runFor(ofMillis(3000 - world.scheduler().nowMs() % 1000));
    var brief = west.connect(alice, SWITCH);
    brief.setTask(former.task());
    assertThat(List.of(brief.redeem(), brief.stop(), brief.start()))
        .containsExactly(ACCEPTED, DONE, DONE);
    assertThat(brief.run("show version")).as("it may be the former's").isEqualTo(PERMITTED);

    assertThat(former.stop()).isEqualTo(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void threeShellsWhoseRecordsAllCrossLeaveTheLastItsLine(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shells = new ArrayList<>(List.of(west.open(west.connect(alice, ROUTER, "tty-a"))));
    for (long runMs : new long[] {6000, 3000}) {
      world.runFor(ofMillis(runMs - world.scheduler().nowMs() % 1000));
      shells.getLast().close();
      var next = west.connect(alice, ROUTER, "tty-a");
      next.setTask(shells.getLast().task());
      assertThat(next.redeem()).isEqualTo(ACCEPTED);
      next.open();
      assertThat(next.openedSeconds()).isEqualTo(shells.getLast().closedSeconds());
      shells.add(next);
    }
    var last = shells.getLast();

    assertThat(
            List.of(
                shells.get(1).stop(), last.start(), shells.get(1).start(), shells.get(0).stop()))
        .containsOnly(DONE);

    assertThat(last.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void theStopOfAShellWhoseStartWasLostEndsNoShellThatTookItsTaskInThatSecond(long seed) {
    for (boolean stopFirst : List.of(true, false)) {
      var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
      var west = world.region(WEST);
      var alice = west.signIn(ALICE);
      world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
      west.logIn(BOB, SWITCH); // It shows the device's clock.
      var former = west.connect(alice, SWITCH);
      assertThat(List.of(former.redeem(), former.exec())).containsExactly(ACCEPTED, PERMITTED);
      former.open();
      world.runFor(ofMillis(22_000 - world.scheduler().nowMs() % 1000));
      former.close();
      var next = west.connect(alice, SWITCH);
      next.setTask(former.task());
      assertThat(List.of(next.redeem(), next.exec())).containsExactly(ACCEPTED, PERMITTED);

      assertThat(
              stopFirst
                  ? List.of(former.stop(), next.start())
                  : List.of(next.start(), former.stop()))
          .containsOnly(DONE);

      assertThat(next.openedSeconds()).isEqualTo(former.closedSeconds());
      assertThat(next.run("show version")).isEqualTo(PERMITTED);
    }
  }

  @InWorlds
  void aShellThatARestartEndedLongAgoTakesNoStopOfABriefOneWithItsTask(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    Box box = world.history().box(SWITCH);
    box.setHabits(new Habits(true, true, false, true, true));
    var before = west.connect(alice, SWITCH);
    before.setTask("1");
    west.open(before);
    world.runFor(ofSeconds(2));
    assertThat(box.announce(box.restart(world), west.server()).await()).isEqualTo(DONE);
    world.runFor(ofMillis(10_000 - world.scheduler().nowMs() % 1000));
    var brief = west.connect(alice, SWITCH);
    brief.setTask("1");

    assertThat(west.open(brief).stop()).isEqualTo(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aStopBeforeItsStartCountsThoughARestartEndedAShellWithItsTask(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    Box box = world.history().box(SWITCH);
    box.setHabits(new Habits(true, true, false, true, true));
    var before = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(2));
    assertThat(box.announce(box.restart(world), west.server()).await()).isEqualTo(DONE);
    var after = west.connect(alice, SWITCH);
    after.setTask(before.task());
    assertThat(after.redeem()).isEqualTo(ACCEPTED);
    after.open();
    assertThat(west.revoke(after)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(List.of(after.stop(), after.start())).containsOnly(DONE);

    assertThat(west.connect(alice, SWITCH).name()).isEqualTo(ALICE);
  }

  @InWorlds
  void twoStopsEndTwoShellsWithOneTaskThoughTheFirstFitsBoth(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, false, true, true));
    var former = west.open(west.connect(alice, ROUTER, "tty-a"));
    world.runFor(ofSeconds(3));
    former.close();
    world.runFor(ofMillis(2000 - world.scheduler().nowMs() % 1000));
    var brief = west.connect(alice, ROUTER, "tty-a");
    brief.setTask(former.task());
    assertThat(west.open(brief).stop()).isEqualTo(DONE);
    assertThat(brief.closedSeconds()).isEqualTo(brief.openedSeconds());
    assertThat(brief.run("show version")).as("it may be the former's").isEqualTo(PERMITTED);

    assertThat(former.stop()).isEqualTo(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aStopBeforeItsStartEndsItsShellThoughAFormerOneWithItsTaskTookIt(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    var former = west.logIn(alice, SWITCH);
    former.close();
    world.runFor(ofSeconds(2));
    var brief = west.connect(alice, SWITCH);
    brief.setTask(former.task());
    assertThat(brief.redeem()).isEqualTo(ACCEPTED);
    brief.open();
    world.runFor(ofSeconds(2));

    assertThat(List.of(brief.stop(), brief.start())).containsOnly(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
    assertThat(west.revoke(former)).isEqualTo(SAVED);
    assertThat(west.connect(alice, SWITCH).name())
        .as("one stop takes one off")
        .isEqualTo("alice+1");
    assertThat(former.stop()).isEqualTo(DONE);
    assertThat(west.connect(alice, SWITCH).name()).isEqualTo(ALICE);
  }

  @InWorlds
  void aStopFromTheSecondOfTheNextStartIsNotUsedTwiceWhenItsOwnStartComes(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, false, true, true));
    var former = west.connect(alice, ROUTER, "tty-a");
    assertThat(former.redeem()).isEqualTo(ACCEPTED);
    former.open();
    world.runFor(ofMillis(3000 - world.scheduler().nowMs() % 1000));
    assertThat(former.stop()).isEqualTo(DONE);
    var next = west.connect(alice, ROUTER, "tty-a");
    next.setTask(former.task());
    assertThat(west.open(next).openedSeconds()).isEqualTo(former.closedSeconds());

    assertThat(former.start()).isEqualTo(DONE);

    world.runFor(ofSeconds(5));
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellWhoseStopWasLostGetsNoRightsFromTheNextWithItsTask(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    var former = west.logIn(alice, SWITCH);
    former.close();
    world.runFor(ofSeconds(21));
    var next = west.connect(alice, SWITCH);
    next.setTask(former.task());
    west.open(next);
    world.runFor(ofSeconds(2));

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void twoLateStopsOfTwoReplacedShellsEndNoThirdWithTheirTask(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shells = new ArrayList<>(List.of(west.open(west.connect(alice, ROUTER, "tty-a"))));
    for (long runMs : new long[] {5000, 1000}) {
      world.runFor(ofMillis(runMs - world.scheduler().nowMs() % 1000));
      shells.getLast().close();
      var next = west.connect(alice, ROUTER, "tty-a");
      next.setTask(shells.getLast().task());
      assertThat(west.open(next).openedSeconds()).isEqualTo(shells.getLast().closedSeconds());
      shells.add(next);
    }

    assertThat(List.of(shells.get(1).stop(), shells.get(0).stop())).containsOnly(DONE);

    assertThat(shells.getLast().run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aStopThatSaysItsShellBeganWithTheNewerStartLendsTheOlderNoRights(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.runFor(ofMillis(1000 - world.scheduler().nowMs() % 1000));
    var former = west.logIn(alice, SWITCH);
    former.close();
    world.runFor(ofSeconds(2));
    var next = west.connect(alice, SWITCH);
    next.setTask(former.task());
    west.open(next);
    world.runFor(ofSeconds(1));

    assertThat(next.stop()).isEqualTo(DONE);

    world.runFor(ofMillis(5500));
    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aStopFromAShellsFirstSecondWaitsForItsStartBesideOneThatEndedLongBefore(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    var former = west.logIn(alice, SWITCH);
    former.close();
    assertThat(west.closeLineOf(former)).isEqualTo(DONE);
    world.runFor(ofMillis(10_000 - world.scheduler().nowMs() % 1000));
    var brief = west.connect(alice, SWITCH);
    brief.setTask(former.task());
    assertThat(brief.redeem()).isEqualTo(ACCEPTED);

    assertThat(List.of(brief.stop(), brief.start())).containsOnly(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }
}
