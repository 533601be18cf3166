package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.store.logins.LoginQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mark on a device hits its shells, whichever record their box has by then (P6). */
class FormerRecordsTest {
  private static final String COMMAND = "show version";

  @InWorlds
  void aShellGetsNoRightsUnderItsBoxsLaterName(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    Device first = record("first", "10.9.0.1");
    Device second = record("second", "10.9.0.1");
    Device third = record("third", "10.9.0.1");
    var job = west.signIn(BACKUP);
    assertThat(west.apply(new Edit.PutDevice(first))).isEqualTo(SAVED);
    Shell stolen = west.open(west.connectAs(BACKUP, job, first));
    assertThat(
            west.apply(new Edit.PutDevice(record("first", "10.9.0.2")), new Edit.PutDevice(second)))
        .isEqualTo(SAVED);
    assertThat(west.apply(new Edit.RemoveDevice("second"), new Edit.PutDevice(third)))
        .isEqualTo(SAVED);
    west.open(west.connectAs(BACKUP, job, third));
    Shell underItsOwnName = west.logIn(job, third);

    assertThat(west.revoke(Subject.device("first"))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    west.redeem(west.connectAs(BACKUP, job, third));

    assertThat(stolen.run(COMMAND)).isNotEqualTo(PERMITTED);
    assertThat(underItsOwnName.run(COMMAND)).isEqualTo(PERMITTED);

    String standing = west.connect(job, third).mint().attempt().value().standingUser();
    Shell later = west.open(west.connectAs(standing, job, third));
    assertThat(west.revoke(Subject.device("first"))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(later.run(COMMAND)).as("after a second mark").isEqualTo(PERMITTED);

    assertThat(west.closeLineOf(stolen).isYes()).isTrue();
    var close = world.history().close(Subject.device("third"), west.server());
    world.runFor(ofSeconds(1));
    close.sendTo(west.server()).awaitYes();
    world.runFor(ofSeconds(1));
    west.open(west.connectAs(BACKUP, job, third));
    assertThat(west.revoke(Subject.device("first"))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(stolen.run(COMMAND)).as("marked again after a close").isNotEqualTo(PERMITTED);
  }

  @ParameterizedTest
  @CsvSource({"junos,false", "ios,false", "nxos,false", "linux,false", "junos,true", "ios,true"})
  void aStopThatComesAfterARenameOrAMoveTakesItsShellOffTheList(String label, boolean moves) {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    Platform platform =
        Platform.FIRST_SIX.stream().filter(it -> it.label().equals(label)).findAny().orElseThrow();
    Device first = Population.device("first", Prefix.parse("10.9.0.1"), WEST, platform);
    Device second =
        Population.device(
            moves ? "first" : "second", first.prefix(), moves ? EAST : WEST, platform);
    west.apply(new Edit.PutDevice(first));
    Shell shell = west.logIn(west.signIn(BACKUP), first);
    west.logIn(west.signIn(DEPLOY), first);
    west.apply(new Edit.RemoveDevice("first"), new Edit.PutDevice(second));
    world.runFor(ofSeconds(5));
    assertThat(listed(world, BACKUP)).hasSize(1);

    shell.stop();
    world.runFor(ofSeconds(5));

    assertThat(listed(world, BACKUP)).isEmpty();
    assertThat(listed(world, DEPLOY)).hasSize(1);
  }

  /** A Junos stop names no session, so it may have been that of a later shell. */
  @Test
  void butARevocationListsAJunosShellAgain() {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    Device first = Population.device("first", Prefix.parse("10.9.0.1"), WEST, Platform.JUNOS);
    Device second = Population.device("second", first.prefix(), WEST, Platform.JUNOS);
    west.apply(new Edit.PutDevice(first));
    Shell shell = west.logIn(west.signIn(BACKUP), first);
    west.apply(new Edit.RemoveDevice("first"), new Edit.PutDevice(second));
    world.runFor(ofSeconds(5));
    shell.stop();
    world.runFor(ofSeconds(5));

    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(listed(world, BACKUP)).hasSize(1);
  }

  private static List<?> listed(World world, String user) {
    String admin = Population.adminSignIn().credential(Population.KEYRING);
    var query = new LoginQuery(user, "", false);
    var page = world.region(WEST).server().broker().roster().list(admin, query, 0, "", 99, "desk");
    world.runUntil(page::isDone);
    return page.join().parts().stream().flatMap(it -> it.page().logins().stream()).toList();
  }

  private static Device record(String name, String address) {
    return Population.device(name, Prefix.parse(address), WEST, Platform.EOS);
  }
}
