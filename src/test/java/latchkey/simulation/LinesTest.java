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

import java.util.Map;
import java.util.stream.Stream;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Platform;
import latchkey.model.Subject;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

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
  void aRestartEndsAShellWithNoStartOnceALaterLoginHasStartedBeforeIt(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var unannounced = west.connect(west.signIn(BACKUP), SWITCH);
    assertThat(unannounced.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.revoke(unannounced)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    west.logIn(BOB, SWITCH);
    world.runFor(ofSeconds(2));
    Box box = world.history().box(SWITCH);

    assertThat(box.announce(box.restart(world), west.server()).await()).isEqualTo(DONE);

    assertThat(west.connect(west.signIn(BACKUP), SWITCH).name()).isEqualTo(BACKUP);
  }

  @InWorlds
  void butALateRestartEndsNoneThatLoggedInAfterIt(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    west.logIn(BOB, SWITCH);
    world.runFor(ofSeconds(2));
    Box box = world.history().box(SWITCH);
    Box.Restart restart = box.restart(world);
    var unannounced = west.connect(west.signIn(BACKUP), SWITCH);
    assertThat(unannounced.redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(2));
    west.logIn(ALICE, SWITCH);

    assertThat(box.announce(restart, west.server()).await()).isEqualTo(DONE);

    assertThat(west.revoke(unannounced)).isEqualTo(SAVED);
    assertThat(west.connect(west.signIn(BACKUP), SWITCH).name()).isEqualTo(BACKUP + "+1");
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
}
