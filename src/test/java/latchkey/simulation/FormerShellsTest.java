package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import latchkey.model.Device;
import latchkey.model.Platform;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;

/** The records of shells that were replaced, closed, dropped or coarsened end no other shell. */
class FormerShellsTest {
  @InWorlds
  void aLateStopRecordDoesNotCloseThePortsNextShell(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var former = west.open(west.connect(alice, ROUTER, "tty-a"));
    var next = west.open(west.connect(alice, ROUTER, "tty-a"));

    assertThat(former.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void norDoesOneWhoseElapsedTimeSeemsToPointToThatShell(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var former = west.connect(alice, ROUTER, "tty-a");
    assertThat(former.redeem()).isEqualTo(ACCEPTED);
    former.open();
    world.runFor(ofSeconds(5));
    former.close();
    var next = west.connect(alice, ROUTER, "tty-a");
    assertThat(next.redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(5));

    assertThat(former.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void theStopOfAShellThatWasDroppedFromItsPortDoesNotEndTheNext(long seed) {
    var world =
        World.threeRegions(
            seed,
            Map.of("login_lifetime", "8s", "token_lifetime", "10s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, false, true, true));
    var dropped = west.open(west.connect(alice, ROUTER, "tty-a"));
    west.logIn(BOB, ROUTER);
    world.runFor(ofSeconds(15));
    var next = west.connect(alice, ROUTER, "tty-a");
    assertThat(next.redeem()).isEqualTo(ACCEPTED);

    assertThat(dropped.strayStop("task_id=" + dropped.task(), "service=shell")).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
    var elsewhere = west.connect(alice, ROUTER, "tty-b");
    assertThat(List.of(elsewhere.redeem(), elsewhere.stop())).containsExactly(ACCEPTED, DONE);
    assertThat(elsewhere.run("show version"))
        .as("another port's stop is its own")
        .isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void norDoesOneWithTheNextShellsTaskFromTheSecondOfItsStart(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "token_lifetime", "10s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var dropped = west.open(west.connect(alice, ROUTER, "tty-a"));
    world.runFor(ofMillis(80_000 - world.scheduler().nowMs() % 1000));
    dropped.close();
    var next = west.connect(alice, ROUTER, "tty-a");
    next.setTask(dropped.task());
    assertThat(west.open(next).openedSeconds()).isEqualTo(dropped.closedSeconds());

    assertThat(dropped.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void norDoesOneWithNoTimesThatRanForLongerThanTheNextShell(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "token_lifetime", "10s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, true, false, true));
    var dropped = west.connect(alice, ROUTER, "tty-a");
    assertThat(dropped.redeem()).isEqualTo(ACCEPTED);
    dropped.open();
    world.runFor(ofSeconds(80));
    dropped.close();
    var next = west.connect(alice, ROUTER, "tty-a");
    next.setTask(dropped.task());
    west.open(next);

    assertThat(dropped.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
    assertThat(next.stop()).isEqualTo(DONE);
    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void norDoesOneWithNoTimesAtAllUnlessTheDroppedShellHadAnotherTask(long seed) {
    var world =
        World.threeRegions(
            seed,
            Map.of("login_lifetime", "8s", "token_lifetime", "10s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, false, false, true));
    var unannounced = runWithNoRecords(world, west.connect(alice, ROUTER, "tty-a"), 1);
    west.open(west.connect(alice, ROUTER, "tty-b"));
    west.logIn(BOB, ROUTER);
    world.runFor(ofSeconds(135));
    var next = west.connect(alice, ROUTER, "tty-a");
    next.setTask(unannounced.task());
    west.open(next);
    var other = west.open(west.connect(alice, ROUTER, "tty-b"));

    assertThat(List.of(unannounced.stop(), other.stop())).containsOnly(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
    assertThat(other.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aShellIsNotDroppedWhileItsStartMayComeAndTakeTheNextOnesPlace(long seed) {
    var world =
        World.threeRegions(
            seed,
            Map.of("login_lifetime", "8s", "token_lifetime", "10s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var late = runWithNoRecords(world, west.connect(alice, ROUTER, "tty-a"), 1);
    for (int second = 0; second < 20; second++) {
      west.logIn(BACKUP, SWITCH);
      world.runFor(ofSeconds(1));
    }
    var next = west.connect(alice, ROUTER, "tty-a");
    assertThat(next.redeem()).isEqualTo(ACCEPTED);

    assertThat(List.of(late.start(), late.stop())).containsOnly(DONE);

    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellThatWasDroppedOnOneBoxCastsNoDoubtOnAnother(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "token_lifetime", "10s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    Device ring = Population.network(WEST, Platform.IOS);
    var caller = new Caller(ALICE, "tty-a", "desk");
    IntFunction<Shell> logInOn =
        box -> {
          var mint = world.history().mint(west.server(), alice, ring);
          mint.attempt().await();
          return world.history().shell(west.server(), mint, world.history().box(ring, box), caller);
        };
    west.open(logInOn.apply(1));
    world.runFor(ofSeconds(80));
    var brief = logInOn.apply(2);

    assertThat(List.of(brief.redeem(), brief.stop())).containsExactly(ACCEPTED, DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void theStopOfAShellThatOutlivedItsLoginEndsNoOther(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "60s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var expired = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(8));
    var later = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(53));

    assertThat(expired.stop()).isEqualTo(DONE);

    assertThat(later.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void norDoesItOnceThatShellIsKnownOnlyCoarsely(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    var expired = west.logIn(alice, SWITCH);
    west.logIn(BOB, SWITCH);
    world.runFor(ofSeconds(15));
    var unannounced = west.connect(alice, SWITCH);
    assertThat(unannounced.redeem()).isEqualTo(ACCEPTED);

    assertThat(expired.stop()).isEqualTo(DONE);

    assertThat(unannounced.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void norDoesOneWithNoTimesWhoseTaskANewerShellOnItsLineHas(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, false, true));
    var untracked = runWithNoRecords(world, west.connect(alice, SWITCH), 135);
    runWithNoRecords(world, west.connect(alice, SWITCH), 10).start();
    var next = west.connect(alice, SWITCH);
    next.setTask(untracked.task());
    west.open(next);

    assertThat(untracked.stop()).isEqualTo(DONE);

    world.runFor(ofSeconds(15));
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void besideACoarseShellAStopEndsTheRightsThatItsElapsedTimePointsTo(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    west.logIn(alice, SWITCH);
    west.logIn(BOB, SWITCH);
    world.runFor(ofSeconds(15));
    var mint = west.connect(alice, SWITCH).mint();
    var elsewhere = new Caller(ALICE, "tty-b", "another-host");
    var brief = world.history().shell(west.server(), mint, world.history().box(SWITCH), elsewhere);
    assertThat(brief.redeem()).isEqualTo(ACCEPTED);
    assertThat(brief.strayStop("task_id=76", "service=shell", "elapsed_time=9")).isEqualTo(DONE);
    assertThat(brief.run("show version")).isEqualTo(PERMITTED);

    assertThat(brief.stop()).isEqualTo(DONE);

    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void butNotOnThatShellsOwnLineWhereItMayBeItsLateStop(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var coarse = west.logIn(alice, SWITCH);
    coarse.close();
    west.logIn(BOB, SWITCH);
    world.runFor(ofSeconds(15));
    var unannounced = west.connect(alice, SWITCH);
    assertThat(unannounced.redeem()).isEqualTo(ACCEPTED);

    assertThat(coarse.stop()).isEqualTo(DONE);

    assertThat(unannounced.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellThatEndsInItsFirstSecondIsNotTakenForACoarseOneOfAnotherLine(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    Box box = world.history().box(SWITCH);
    box.setHabits(new Habits(true, true, false, true, true));
    west.logIn(alice, SWITCH);
    west.logIn(BOB, SWITCH);
    world.runFor(ofMillis(15_000 - world.scheduler().nowMs() % 1000));
    var mint = west.connect(alice, SWITCH).mint();
    var elsewhere = new Caller(ALICE, "tty-b", "another-host");
    var brief = west.open(world.history().shell(west.server(), mint, box, elsewhere));

    assertThat(brief.stop()).isEqualTo(DONE);

    assertThat(brief.closedSeconds()).isEqualTo(brief.openedSeconds());
    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void theDevicesClockTellsANewShellsStopFromAClosedOnesLateStop(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var showsTheClock = west.connect(west.signIn(BOB), SWITCH);
    assertThat(List.of(showsTheClock.redeem(), showsTheClock.stop())).containsOnly(ACCEPTED, DONE);
    var late = runWithNoRecords(world, west.connect(alice, SWITCH), 5);
    runWithNoRecords(world, west.connect(alice, SWITCH), 5);
    assertThat(west.closeLineOf(late)).isEqualTo(DONE);
    world.runFor(ofSeconds(10));
    var next = runWithNoRecords(world, west.connect(alice, SWITCH), 5);

    assertThat(late.stop()).isEqualTo(DONE);
    assertThat(next.run("show version")).isEqualTo(PERMITTED);

    assertThat(next.stop()).isEqualTo(DONE);
    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void itDoesSoJustAfterTheCloseTooIfTheClosedShellIsTooOldForTheElapsedTime(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var showsTheClock = west.connect(west.signIn(BOB), SWITCH);
    assertThat(List.of(showsTheClock.redeem(), showsTheClock.stop())).containsOnly(ACCEPTED, DONE);
    var closed = runWithNoRecords(world, west.connect(alice, SWITCH), 40);
    assertThat(west.closeLineOf(closed)).isEqualTo(DONE);
    var next = runWithNoRecords(world, west.connect(alice, SWITCH), 2);

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void soDoesAnElapsedTimeThatIsTooLongForTheClosedOne(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(false, true, true, false, true));
    var closed = runWithNoRecords(world, west.connect(alice, SWITCH), 5);
    assertThat(west.closeLineOf(closed)).isEqualTo(DONE);
    var next = runWithNoRecords(world, west.connect(alice, SWITCH), 20);

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aShellThatEndsInItsFirstSecondIsNotTakenForACoarseOneWithAnotherTask(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, true, true));
    west.logIn(alice, SWITCH);
    west.logIn(BOB, SWITCH);
    world.runFor(ofMillis(15_000 - world.scheduler().nowMs() % 1000));
    var brief = west.logIn(alice, SWITCH);

    assertThat(brief.stop()).isEqualTo(DONE);

    assertThat(brief.closedSeconds()).isEqualTo(brief.openedSeconds());
    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void norForADroppedOneWhoseStopHasComeUntilAnotherIsDropped(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "8s", "remembered_shells", "1"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(ROUTER).setHabits(new Habits(true, true, false, true, true));
    Supplier<Shell> logIn =
        () -> {
          var shell = west.connect(alice, ROUTER, "tty-a");
          shell.setTask("pts-1");
          return west.open(shell);
        };
    var dropped = logIn.get();
    world.runFor(ofSeconds(80));
    assertThat(dropped.stop()).isEqualTo(DONE);
    world.runFor(ofMillis(3000 - world.scheduler().nowMs() % 1000));
    var brief = logIn.get();

    assertThat(brief.stop()).isEqualTo(DONE);

    assertThat(brief.closedSeconds()).isEqualTo(brief.openedSeconds());
    assertThat(brief.run("show version")).isEqualTo(NO_LOGIN);

    world.runFor(ofSeconds(2));
    var another = logIn.get();
    world.runFor(ofMillis(80_000 - world.scheduler().nowMs() % 1000));
    another.close();
    var next = logIn.get();
    assertThat(next.openedSeconds()).isEqualTo(another.closedSeconds());
    assertThat(another.stop()).isEqualTo(DONE);
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aStartThatCameWhileTheLineWasEmptyIsNoLaterShells(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var closed = runWithNoRecords(world, west.connect(alice, SWITCH), 5);
    assertThat(List.of(west.closeLineOf(closed), closed.start())).containsOnly(DONE);
    var next = west.logIn(alice, SWITCH);

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(next.run("show version")).isEqualTo(NO_LOGIN);
  }

  private static Shell runWithNoRecords(World world, Shell shell, int seconds) {
    assertThat(shell.redeem()).isEqualTo(ACCEPTED);
    shell.open();
    world.runFor(ofSeconds(seconds));
    shell.close();
    return shell;
  }
}
