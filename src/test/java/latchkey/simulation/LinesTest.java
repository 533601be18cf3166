package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGN_IN_EXPIRED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Platform;
import latchkey.model.Subject;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;

/** How commands find their login, and how a line is barred and opened again. */
class LinesTest {
  @InWorlds
  void aRevokedLoginBarsASharedLineUntilEveryShellOnItHasStopped(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var revoked = west.logIn(alice, SWITCH);
    var beside = west.logIn(alice, SWITCH);

    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(revoked.run("show version")).isEqualTo(BARRED);
    assertThat(beside.run("show version")).isEqualTo(BARRED);
    assertThat(west.logIn(BOB, SWITCH).run("show version")).isEqualTo(PERMITTED);

    assertThat(beside.stop()).isEqualTo(DONE);
    assertThat(beside.stopAt(world.server(WEST, 1).server()).await()).isEqualTo(DONE);
    assertThat(west.connectAs(ALICE, alice, SWITCH).redeem()).isEqualTo(BARRED);

    assertThat(revoked.stop()).isEqualTo(DONE);
    var next = west.logIn(alice, SWITCH);
    assertThat(next.name()).isEqualTo(ALICE);
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void eachBarredNameGivesWayToTheNextNumberUntilItsShellsHaveStopped(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var first = west.logIn(alice, SWITCH);
    assertThat(west.revoke(first)).isEqualTo(SAVED);
    var second = west.logIn(alice, SWITCH);
    assertThat(west.revoke(second)).isEqualTo(SAVED);
    var third = west.logIn(alice, SWITCH);

    assertThat(Stream.of(first, second, third).map(Shell::name))
        .containsExactly("alice", "alice+1", "alice+2");
    assertThat(first.run("show version")).isEqualTo(REVOKED);
    assertThat(second.run("show version")).isEqualTo(REVOKED);
    assertThat(third.run("show version")).isEqualTo(PERMITTED);

    assertThat(second.stop()).isEqualTo(DONE);
    assertThat(west.connect(alice, SWITCH).name()).isEqualTo("alice+1");
    assertThat(first.stop()).isEqualTo(DONE);
    assertThat(west.connect(alice, SWITCH).name()).isEqualTo(ALICE);
  }

  @InWorlds
  void aRestartEndsTheBoxsShellsAndALateCopyOfItEndsNoNewerOne(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var before = west.logIn(alice, SWITCH);
    assertThat(west.revoke(before)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    Box box = before.login().box();

    Box.Restart restart = box.restart(world);
    assertThat(box.announce(restart, west.server()).await()).isEqualTo(DONE);
    var after = west.logIn(alice, SWITCH);
    assertThat(after.name()).isEqualTo(ALICE);

    assertThat(west.revoke(after)).isEqualTo(SAVED);
    assertThat(box.announce(restart, west.server()).await()).isEqualTo(DONE);
    assertThat(west.connectAs(ALICE, alice, SWITCH).redeem()).isEqualTo(BARRED);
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
  void commandsThatReachAColdServerTogetherEachGetTheirOwnLinesAnswer(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shells = Stream.generate(() -> west.logIn(alice, ROUTER)).limit(4).toList();
    assertThat(west.revoke(shells.get(1))).isEqualTo(SAVED);
    assertThat(shells.get(2).stop()).isEqualTo(DONE);
    world.runFor(ofSeconds(2));
    Server cold = world.server(WEST, 1).server();

    var commands = shells.stream().map(shell -> shell.runAt(cold, "show version")).toList();

    assertThat(commands.stream().map(Attempt::await))
        .containsExactly(PERMITTED, REVOKED, NO_LOGIN, PERMITTED);
  }

  @InWorlds
  void closingABarredLineLiftsTheBar(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var revoked = west.logIn(alice, SWITCH);
    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    assertThat(west.connectAs(ALICE, alice, SWITCH).redeem()).isEqualTo(BARRED);

    assertThat(west.closeLineOf(revoked)).isEqualTo(DONE);

    assertThat(revoked.run("show version")).isEqualTo(NO_LOGIN);
    assertThat(west.connectAs(ALICE, alice, SWITCH).redeem()).isEqualTo(ACCEPTED);
  }

  @InWorlds
  void catchingUpThroughALockThatIsOverBarsNoLine(long seed) {
    var world = World.threeRegions(seed);
    var east = world.region(EAST);
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    long lock = east.lock(Subject.principal(ALICE));
    Device pageful = Population.device("pageful", EAST, Platform.EOS, 300_000);
    assertThat(east.apply(new Edit.PutDevice(pageful))).isEqualTo(SAVED);
    assertThat(east.unlock(Subject.principal(ALICE), lock)).isEqualTo(SAVED);
    var shell = world.region(WEST).logIn(east.signIn(ALICE), SWITCH);

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellWithAPortOfItsOwnIsRevokedAlone(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var revoked = west.open(west.connect(alice, ROUTER, "tty-a"));
    var beside = west.open(west.connect(alice, ROUTER, "tty-b"));

    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
    assertThat(beside.run("show version")).isEqualTo(PERMITTED);
    var next = west.open(west.connect(alice, ROUTER, "tty-a"));
    assertThat(next.run("show version")).isEqualTo(PERMITTED);
  }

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
  void aLateCopyOfAnOlderTokenDoesNotReviveARevokedShellOnItsPort(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var delayed = west.connect(alice, ROUTER, "tty-a");
    var revoked = west.open(west.connect(alice, ROUTER, "tty-a"));
    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(delayed.redeem()).isEqualTo(BARRED);

    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
  }

  @InWorlds
  void norDoesItAfterAStopRecordThatMayBeAnothers(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var delayed = west.connect(alice, ROUTER, "tty-a");
    var revoked = west.connect(alice, ROUTER, "tty-a");
    assertThat(revoked.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    assertThat(revoked.strayStop("task_id=76", "service=shell")).isEqualTo(DONE);

    assertThat(delayed.redeem()).isEqualTo(BARRED);

    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
    assertThat(west.open(west.connect(alice, ROUTER, "tty-a")).run("show version"))
        .isEqualTo(PERMITTED);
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
  void aSecondShellKeepsItsRightsBesideAnOldLoginThatOpenedNone(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    assertThat(west.connect(alice, SWITCH).redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(30));
    var first = west.connect(alice, SWITCH);
    var second = first.another();
    assertThat(List.of(first.redeem(), first.exec(), second.exec()))
        .containsExactly(ACCEPTED, PERMITTED, PERMITTED);

    assertThat(first.stop()).isEqualTo(DONE);

    assertThat(second.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aStopEndsItsShellsRightsAfterTheDevicesClockWasSet(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    for (long errorMs : new long[] {3_600_000, -3_600_000}) {
      var shell = west.logIn(ALICE, SWITCH);
      world.runFor(ofSeconds(31));
      shell.login().box().setClockError(errorMs);

      assertThat(shell.stop()).isEqualTo(DONE);

      assertThat(shell.run("show version")).isEqualTo(NO_LOGIN);
    }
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
  void aLateRestartEndsNoNewerShellWhoseStartCameBeforeAnOlderOnes(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var before = west.connect(alice, ROUTER, "tty-a");
    assertThat(before.redeem()).isEqualTo(ACCEPTED);
    before.open();
    world.runFor(ofSeconds(2));
    Box box = before.login().box();
    Box.Restart restart = box.restart(world);
    var after = west.open(west.connect(alice, ROUTER, "tty-a"));

    assertThat(before.start()).isEqualTo(DONE);
    assertThat(box.announce(restart, west.server()).await()).isEqualTo(DONE);

    world.runFor(ofSeconds(5));
    assertThat(after.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aTokenGetsPastEachLoginOnItsPortFromBeforeItsMint(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var second = west.connect(alice, ROUTER, "tty-a");
    var first = west.open(west.connect(alice, ROUTER, "tty-a"));
    var third = west.connect(alice, ROUTER, "tty-a");
    west.open(second);
    assertThat(west.revoke(first)).isEqualTo(SAVED);

    assertThat(third.redeem()).isEqualTo(ACCEPTED);

    assertThat(third.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void everySpellingOfANumberedNameIsTheSameLine(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var usual = west.open(west.connectAs("alice+1", alice, SWITCH));
    var forLinux = west.open(west.connectAs("_alice.1", alice, SWITCH));
    assertThat(forLinux.run("show version")).isEqualTo(PERMITTED);

    assertThat(west.revoke(usual)).isEqualTo(SAVED);

    assertThat(usual.run("show version")).isEqualTo(BARRED);
    assertThat(forLinux.run("show version")).isEqualTo(BARRED);
  }

  @InWorlds
  void aStopClosesTheLineAtOnceHereAndWithinFiveSecondsElsewhere(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(WEST).logIn(ALICE, SWITCH);
    assertThat(world.server(WEST, 1).run(shell, "show version")).isEqualTo(PERMITTED);

    assertThat(shell.stop()).isEqualTo(DONE);

    assertThat(shell.run("show version")).isEqualTo(NO_LOGIN);
    world.runFor(ofSeconds(5));
    assertThat(world.server(WEST, 1).run(shell, "show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aShellThatHasEndedLendsItsLifetimeToNoOther(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "60s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var lasting = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(30));
    assertThat(west.logIn(alice, SWITCH).stop()).isEqualTo(DONE);

    world.runFor(ofSeconds(28));
    assertThat(lasting.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofMillis(2100));
    assertThat(lasting.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void norDoesOneWithNoStartRecordWhoseElapsedTimeShowsWhoseItIs(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "60s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var lasting = west.connect(alice, SWITCH);
    assertThat(lasting.redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(30));
    var brief = west.connect(alice, SWITCH);
    assertThat(List.of(brief.redeem(), brief.stop())).containsExactly(ACCEPTED, DONE);

    world.runFor(ofSeconds(28));
    assertThat(lasting.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofMillis(2100));
    assertThat(lasting.run("show version")).isEqualTo(NO_LOGIN);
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
  void aLateStopEndsNoNewerShellWhoseStartLookedLikeACopy(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, true, false, true));
    var shells = new ArrayList<Shell>();
    for (int seconds : new int[] {5, 1, 1}) {
      var shell = west.connect(alice, SWITCH, "tty-a");
      shell.setTask("pts-1");
      shells.add(west.open(shell));
      world.runFor(ofSeconds(seconds));
      if (shells.size() == 1) {
        assertThat(shell.stop()).isEqualTo(DONE);
      } else if (shells.size() == 2) {
        shell.close();
        world.runFor(ofSeconds(21));
      }
    }

    assertThat(shells.get(1).stop()).isEqualTo(DONE);

    assertThat(shells.getLast().run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellThatStartedWithNoExecGetsNoRightsFromTheNextOnesExec(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var expired = west.logIn(alice, SWITCH);
    world.runFor(ofSeconds(21));
    var next = west.connect(alice, SWITCH);
    assertThat(List.of(next.redeem(), next.exec())).containsExactly(ACCEPTED, PERMITTED);

    assertThat(List.of(next.start(), next.stop())).containsOnly(DONE);

    assertThat(expired.run("show version")).isEqualTo(NO_LOGIN);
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
  void aLoginEndsWithItsLifetimeAndOutlivesItsSignIn(long seed) {
    var world =
        World.threeRegions(seed, Map.of("login_lifetime", "60s", "sign_in_lifetime", "30s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shell = west.logIn(alice, ROUTER);

    world.runFor(ofSeconds(59));
    assertThat(west.tryMint(alice, ROUTER)).isEqualTo(SIGN_IN_EXPIRED);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofMillis(1100));
    assertThat(shell.run("show version")).isEqualTo(NO_LOGIN);
  }

  private static Shell runWithNoRecords(World world, Shell shell, int seconds) {
    assertThat(shell.redeem()).isEqualTo(ACCEPTED);
    shell.open();
    world.runFor(ofSeconds(seconds));
    shell.close();
    return shell;
  }
}
