package latchkey.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.CONFLICT;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** P6: whatever happens next, a revoked shell never runs again, and its user can still log in. */
class RevokedShellsTest {
  private static final String COMMAND = "configure terminal";

  /** A mark is pruned 36 s after it was saved. */
  private static final Map<String, String> SHORT_LIVES =
      Map.of(
          "staleness_ceiling", "20s",
          "token_lifetime", "4s",
          "sign_in_lifetime", "4s",
          "login_lifetime", "8s");

  @InWorlds
  void aCopyOfAnotherShellsStopRevivesNothingHoweverLateItComes(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var unannounced = connect(west, BACKUP);
    assertThat(unannounced.redeem()).isEqualTo(ACCEPTED);
    var good = west.open(connect(west, BACKUP));
    assertThat(west.revoke(unannounced)).isEqualTo(SAVED);
    assertThat(good.stop()).isEqualTo(DONE);

    for (int minutes : new int[] {0, 2}) {
      world.runFor(ofMinutes(minutes));
      assertThat(good.stop()).isEqualTo(DONE);
      staysDenied(unannounced, west, SWITCH);
    }
  }

  @InWorlds
  void aStopWithNoClueOrAnUnknownTaskRevivesNothing(long seed) {
    var west = World.threeRegions(seed).region(WEST);
    var stolen = west.open(connect(west, BACKUP));
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);

    assertThat(stolen.strayStop("task_id=77", "elapsed_time=0", "service=shell")).isEqualTo(DONE);
    assertThat(stolen.strayStop("service=shell")).isEqualTo(DONE);

    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void norDoesOneThatIsGuessedToBeThatOfAShellWithNoStartRecord(long seed) {
    var west = World.threeRegions(seed).region(WEST);
    var stolen = connect(west, BACKUP);
    assertThat(stolen.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);

    assertThat(stolen.strayStop("task_id=77", "service=shell")).isEqualTo(DONE);

    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void theStopOfALoginsSecondShellDoesNotCountForItsFirst(long seed) {
    var west = World.threeRegions(seed).region(WEST);
    var stoppedAfter = west.open(connect(west, BACKUP)).another();
    var stoppedBefore = west.open(connect(west, DEPLOY)).another();
    assertThat(stoppedAfter.start()).isEqualTo(DONE);
    assertThat(stoppedBefore.start()).isEqualTo(DONE);

    assertThat(stoppedBefore.stop()).isEqualTo(DONE);
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    assertThat(west.revoke(DEPLOY)).isEqualTo(SAVED);
    assertThat(stoppedAfter.stop()).isEqualTo(DONE);

    staysDenied(stoppedAfter.login().shells.getFirst(), west, SWITCH);
    staysDenied(stoppedBefore.login().shells.getFirst(), west, SWITCH);
  }

  @InWorlds
  void aSecondShellWhoseStartIsLostStaysDenied(long seed) {
    var west = World.threeRegions(seed).region(WEST);
    var first = west.open(connect(west, BACKUP));
    var second = first.another();
    assertThat(first.exec()).isEqualTo(PERMITTED);
    assertThat(second.exec()).isEqualTo(PERMITTED);

    assertThat(first.stop()).isEqualTo(DONE);
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);

    staysDenied(second, west, SWITCH);
  }

  @InWorlds
  void theStopOfAShellFromBeforeACloseRevivesNoLaterOne(long seed) {
    var west = World.threeRegions(seed).region(WEST);
    var earlier = west.open(connect(west, BACKUP));
    assertThat(west.revoke(earlier)).isEqualTo(SAVED);
    west.world().runFor(ofSeconds(2));
    if (earlier.login().hasThePlainName()) {
      assertThat(Close.now(west, Subject.principal(BACKUP))).isEqualTo(CONFLICT);
      assertThat(west.closeLineOf(earlier)).isEqualTo(DONE);
    }
    assertThat(Close.now(west, Subject.principal(BACKUP))).isEqualTo(SAVED);
    var stolen = connect(west, BACKUP);
    assertThat(stolen.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);

    assertThat(earlier.stop()).isEqualTo(DONE);

    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void aMarkShutsOutAShellWhoseLoginHadExpired(long seed) {
    var world = World.threeRegions(seed, SHORT_LIVES);
    var west = world.region(WEST);
    var byPrincipal = west.open(connect(west, BACKUP));
    var byToken = west.open(connect(west, DEPLOY));
    var byLock = west.open(connect(west, Population.MONITOR));
    world.runFor(ofSeconds(9));
    west.open(connect(west, DEPLOY));

    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    assertThat(west.revoke(byToken)).isEqualTo(SAVED);
    Subject monitor = Subject.principal(Population.MONITOR);
    assertThat(west.unlock(monitor, west.lock(monitor))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    staysDenied(byToken, west, SWITCH);
    staysDenied(byPrincipal, west, SWITCH);
    staysDenied(byLock, west, SWITCH);
  }

  @InWorlds
  void aMarkSavedDuringACutShutsOutAShellWhoseLoginExpiresBeforeItArrives(long seed) {
    var world = World.threeRegions(seed, SHORT_LIVES);
    var west = world.region(WEST);
    var stolen = west.open(connect(west, BACKUP));
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    assertThat(world.region(EAST).revoke(stolen)).isEqualTo(SAVED);
    world.runFor(ofSeconds(9));

    world.heal();
    world.runFor(ofSeconds(10));

    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void aMarkThatIsSavedAndPrunedDuringACutStillShutsOutItsShell(long seed) {
    var world = World.threeRegions(seed, SHORT_LIVES);
    var west = world.region(WEST);
    var stolen = west.open(connect(west, BACKUP));
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    assertThat(world.region(EAST).revoke(stolen)).isEqualTo(SAVED);
    long index = world.history().changes.getLast().index();
    world.runFor(ofMinutes(2));
    assertThat(world.region(EAST).server().view().marks().horizon()).isGreaterThanOrEqualTo(index);

    world.heal();
    world.runFor(ofSeconds(10));

    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void aRetirementOutlastsItsShellsSilenceAndItsMark(long seed) {
    var world = World.threeRegions(seed, SHORT_LIVES);
    var west = world.region(WEST);
    var stolen = west.open(connect(west, BACKUP));
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);
    long index = world.history().changes.getLast().index();

    world.runFor(ofMinutes(2));

    assertThat(west.server().view().marks().horizon()).isGreaterThanOrEqualTo(index);
    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void aRedemptionThatWaitedAtAPausedServerRevivesNoShellOnItsPort(long seed) {
    var world = World.threeRegions(seed);
    var slow = world.server(WEST, 0);
    var fast = world.server(WEST, 1);
    var backup = fast.signIn(BACKUP);
    var real = fast.connect(backup, ROUTER, "tty2");
    var abandoned = fast.connect(backup, ROUTER, "tty2");
    slow.server().process().pause();
    var late = abandoned.redeemAt(slow.server());
    world.runFor(ofSeconds(5));
    assertThat(fast.revoke(fast.open(real))).isEqualTo(SAVED);

    slow.server().process().resume();
    assertThat(late.await()).isIn(ACCEPTED, BARRED);
    world.runFor(ofSeconds(2));

    assertThat(real.run(COMMAND)).isIn(REVOKED, BARRED);
    assertThat(slow.run(real, COMMAND)).isIn(REVOKED, BARRED);
  }

  @InWorlds
  void eachBoxOfANetworkHasPortsOfItsOwn(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    Device ring = Population.network(WEST, Platform.IOS);
    Box one = world.history().box(ring, 1);
    Box two = world.history().box(ring, 2);
    var stolen = west.open(west.connect(west.signIn(BACKUP), ring, one, "tty2"));
    var good = west.open(west.connect(west.signIn(DEPLOY), ring, one, "tty3"));
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);

    var fresh = west.open(west.connect(west.signIn(BACKUP), ring, two, "tty2"));
    var other = west.open(west.connect(west.signIn(DEPLOY), ring, two, "tty3"));
    assertThat(other.stop()).isEqualTo(DONE);

    assertThat(fresh.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(stolen.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aRetirementFollowsItsBoxThroughEachChangeOfItsRecord(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var stolen = west.open(connect(west, BACKUP));
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);
    Device moved = Population.device(SWITCH.name(), SWITCH.prefix(), EAST, Platform.NXOS);
    Device renamed = Population.device("renamed", SWITCH.prefix(), EAST, Platform.NXOS);
    Device replaced = Population.device("renamed", SWITCH.prefix(), EAST, Platform.EOS);

    assertThat(west.apply(new Edit.PutDevice(moved))).isEqualTo(SAVED);
    staysDenied(stolen, west, moved);

    assertThat(west.apply(new Edit.PutDevice(renamed), new Edit.RemoveDevice(moved.name())))
        .isEqualTo(SAVED);
    staysDenied(stolen, west, renamed);

    assertThat(west.apply(new Edit.PutDevice(replaced))).isEqualTo(SAVED);
    staysDenied(stolen, west, replaced);

    assertThat(west.apply(new Edit.RemoveDevice(replaced.name()))).isEqualTo(SAVED);
    assertThat(west.apply(new Edit.PutDevice(SWITCH))).isEqualTo(SAVED);
    staysDenied(stolen, west, SWITCH);
  }

  @InWorlds
  void aShellLongExpiredOnAPortOfItsOwnStaysDeniedOnceItsDeviceSharesLines(long seed) {
    var world = World.threeRegions(seed, SHORT_LIVES);
    var west = world.region(WEST);
    var stolen = west.logIn(BACKUP, ROUTER);
    assertThat(west.revoke(stolen)).isEqualTo(SAVED);
    world.runFor(ofMinutes(2));
    Device shared = Population.device(ROUTER.name(), ROUTER.prefix(), WEST, Platform.NXOS);

    assertThat(west.apply(new Edit.PutDevice(shared))).isEqualTo(SAVED);

    staysDenied(stolen, west, shared);
    assertThat(west.connectAs(DEPLOY, west.signIn(DEPLOY), shared).redeem()).isEqualTo(ACCEPTED);
  }

  @InWorlds
  void aConnectionThatHasNoSessionAtItsMarkGetsNoneLater(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var first = west.open(connect(west, BACKUP));
    assertThat(first.stop()).isEqualTo(DONE);
    world.runFor(ofMinutes(3));
    assertThat(west.revoke(first)).isEqualTo(SAVED);

    staysDenied(first.another(), west, SWITCH);
    assertThat(first.another().exec()).isIn(REVOKED, BARRED, NO_LOGIN);
  }

  @InWorlds
  void aBoxThatMovesOutOfACutRegionTakesLoginsAndRevivesNoShell(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var east = world.region(EAST);
    var before = west.open(connect(west, BACKUP));
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    Device moved = Population.device(SWITCH.name(), SWITCH.prefix(), EAST, Platform.NXOS);
    assertThat(east.apply(new Edit.PutDevice(moved))).isEqualTo(SAVED);
    var during = west.open(connect(west, BACKUP));

    assertThat(List.of(east.revoke(before), east.revoke(during))).containsOnly(SAVED);
    staysDenied(before, east, moved);
    staysDenied(during, east, moved);

    world.heal();
    world.runFor(ofSeconds(10));
    staysDenied(before, west, moved);
    staysDenied(during, west, moved);
  }

  /** Types a new sign-in's token at the switch. */
  Shell connect(Client client, String principal) {
    return client.connect(client.signIn(principal), SWITCH);
  }

  /** Its user logs in afresh and can work, and tries the shell's own name as well. */
  private static void staysDenied(Shell revoked, Client client, Device record) {
    var signedIn = client.signIn(revoked.login().principal());
    var fresh = client.logIn(signedIn, record);
    var sameName = client.connectAs(revoked.name(), signedIn, record).redeem();

    assertThat(client.run(revoked, COMMAND)).isIn(REVOKED, BARRED, NO_LOGIN);
    assertThat(sameName).isEqualTo(BARRED);
    assertThat(fresh.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(fresh.stop()).isEqualTo(DONE);
  }
}
