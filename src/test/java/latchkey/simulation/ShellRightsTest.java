package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** When the rights of a line's shells end, where no record says which login a shell belongs to. */
class ShellRightsTest {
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
  void aLoginKeepsItsRightsThoughAnotherConnectionsShellTookItsPlaceAndEnded(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var older = openWithAnExec(west.connect(alice, SWITCH));
    world.runFor(ofSeconds(15));
    var slow = west.connect(alice, SWITCH);
    assertThat(slow.redeem()).isEqualTo(ACCEPTED);
    var second = older.another();
    assertThat(List.of(second.exec(), second.start(), second.stop()))
        .containsExactly(PERMITTED, DONE, DONE);

    assertThat(slow.exec()).isEqualTo(PERMITTED);

    world.runFor(ofSeconds(10));
    assertThat(slow.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void anExecThatWasCountedTwiceGetsNoRightsFromALaterLogin(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var expired = openWithAnExec(west.connect(alice, SWITCH));
    assertThat(expired.exec()).isEqualTo(PERMITTED);
    world.runFor(ofSeconds(21));
    var next = openWithAnExec(west.connect(alice, SWITCH));
    world.runFor(ofSeconds(2));

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(expired.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void butAStartThatIsLateByTheDevicesClockTakesNoLaterLoginsPlace(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    assertThat(openWithAnExec(west.connect(alice, SWITCH)).stop()).isEqualTo(DONE);
    var late = west.connect(alice, SWITCH);
    assertThat(List.of(late.redeem(), late.exec())).containsExactly(ACCEPTED, PERMITTED);
    late.open();
    world.runFor(ofSeconds(21));
    var unannounced = west.connect(alice, SWITCH);
    assertThat(List.of(unannounced.redeem(), unannounced.exec()))
        .containsExactly(ACCEPTED, PERMITTED);

    assertThat(List.of(late.start(), late.stop())).containsOnly(DONE);

    assertThat(unannounced.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aShellWhoseStartCameAtOnceAndLookedLikeACopyGetsNoRightsFromALaterLogin(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, false, true));
    var first = openWithAnExec(west.connect(alice, SWITCH, "tty-a"));
    assertThat(first.stop()).isEqualTo(DONE);
    var twin = west.connect(alice, SWITCH, "tty-a");
    twin.setTask(first.task());
    openWithAnExec(twin);
    world.runFor(ofSeconds(21));

    assertThat(openWithAnExec(west.connect(alice, SWITCH)).stop()).isEqualTo(DONE);

    assertThat(twin.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aLateStopThatSeemsToBeANewerLoginsLeavesNoShellTooMany(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var late = west.connect(alice, SWITCH);
    assertThat(List.of(late.redeem(), late.exec())).containsExactly(ACCEPTED, PERMITTED);
    late.open();
    late.close();
    world.runFor(ofSeconds(5));
    var next = west.connect(alice, SWITCH);
    assertThat(next.redeem()).isEqualTo(ACCEPTED);
    assertThat(List.of(late.stop(), late.start())).containsOnly(DONE);
    assertThat(List.of(next.exec(), next.start())).containsExactly(PERMITTED, DONE);
    assertThat(west.revoke(next)).isEqualTo(SAVED);

    assertThat(next.stop()).isEqualTo(DONE);

    assertThat(west.connect(alice, SWITCH).name()).isEqualTo(ALICE);
  }

  @InWorlds
  void aLoginThatOpenedNoShellTakesNoLaterLoginsExec(long seed) {
    var world = World.threeRegions(seed, Map.of("login_lifetime", "20s"));
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shells = new ArrayList<Shell>();
    assertThat(west.connect(alice, SWITCH).redeem()).isEqualTo(ACCEPTED);
    for (int login = 0; login < 2; login++) {
      world.runFor(ofSeconds(8));
      var shell = west.connect(alice, SWITCH);
      assertThat(List.of(shell.redeem(), shell.exec())).containsExactly(ACCEPTED, PERMITTED);
      shell.open();
      shells.add(shell);
    }
    var second = shells.getLast().another();
    assertThat(second.exec()).isEqualTo(PERMITTED);

    assertThat(shells.stream().map(Shell::stop)).containsOnly(DONE);

    world.runFor(ofSeconds(15));
    assertThat(second.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void anExecThatReachesItsShardAfterItsServerGaveUpCountsNoShell(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(WEST).logIn(ALICE, SWITCH);
    var far = world.region(EAST).server();
    assertThat(shell.runAt(far, "show version").await()).isEqualTo(PERMITTED);
    int east = Region.ALL.indexOf(EAST);
    int west = Region.ALL.indexOf(WEST);
    world.network().setExtraDelay(east, west, 4000);
    world.network().closeTunnels();
    assertThat(shell.another().execAt(far).await().isYes()).isFalse();
    world.network().setExtraDelay(east, west, 0);
    world.runFor(ofSeconds(6));

    assertThat(shell.stop()).isEqualTo(DONE);

    assertThat(shell.run("show version")).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void butAShardWhoseClockIsAheadStillCountsOneThatIsInTime(long seed) {
    var world = World.threeRegions(seed);
    var shell = world.region(WEST).logIn(ALICE, SWITCH);
    world.homeOf(SWITCH).forEach(member -> member.machine().setClockError(10_000));
    world.runFor(ofSeconds(5));

    assertThat(shell.another().execAt(world.region(EAST).server()).await()).isEqualTo(PERMITTED);

    assertThat(shell.stop()).isEqualTo(DONE);
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
  }

  private static Shell openWithAnExec(Shell shell) {
    assertThat(List.of(shell.redeem(), shell.exec(), shell.start()))
        .containsExactly(ACCEPTED, PERMITTED, DONE);
    return shell;
  }
}
