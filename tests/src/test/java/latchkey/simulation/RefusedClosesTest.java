package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.CONFLICT;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain name stays retired while a revoked shell is listed under it. */
class RefusedClosesTest {
  private static final Subject JOB = Subject.principal(BACKUP);
  private static final Device NEXUS = Population.device(WEST, Platform.NXOS);

  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);
  private final Client east = world.region(EAST);

  @ParameterizedTest
  @ValueSource(strings = {"nxos", "eos", "iosxr", "linux", "ios"})
  void aCloseIsRefusedUntilTheSilentShellHasStopped(String platform) {
    Device device =
        Population.device(
            WEST,
            Platform.FIRST_SIX.stream()
                .filter(it -> it.label().equals(platform))
                .findAny()
                .orElseThrow());
    Shell stolen = revokedOn(device);

    assertThat(Close.now(east, JOB)).isEqualTo(CONFLICT);

    assertThat(west.server().view().names().isPlainRetired(BACKUP, device.name())).isTrue();
    assertThat(west.connectAs(BACKUP, west.signIn(BACKUP), device).redeem().isYes())
        .isEqualTo(platform.equals("ios"));
    assertThat(stolen.run("show version").isYes()).isFalse();
    stolen.stop();
    world.runFor(ofSeconds(1));
    assertThat(Close.now(east, JOB)).isEqualTo(SAVED);
  }

  @Test
  void orUntilAnAdminHasClosedItsLine() {
    assertThat(west.closeLineOf(revokedOn(NEXUS)).isYes()).isTrue();

    assertThat(Close.now(west, JOB)).isEqualTo(SAVED);
  }

  /** Either would take the shell off the list, and the close of its user would then miss it. */
  @Test
  void soIsTheCloseOfItsDeviceOrOfTheEra() {
    revokedOn(NEXUS);

    assertThat(Close.now(west, Subject.device(NEXUS.name()))).isEqualTo(CONFLICT);
    assertThat(Close.ofTheEra(west.server())).isEqualTo(CONFLICT);
    assertThat(west.connectAs(BACKUP, west.signIn(BACKUP), NEXUS).redeem()).isEqualTo(BARRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", "east"})
  void aRenameOrAMoveHidesNone(String region) {
    revokedOn(NEXUS);
    var renamed =
        new Device(
            "renamed",
            NEXUS.prefix(),
            NEXUS.platform(),
            region,
            NEXUS.groups(),
            NEXUS.sealedSecrets(),
            true,
            0,
            false);
    assertThat(west.apply(new Edit.RemoveDevice(NEXUS.name()), new Edit.PutDevice(renamed)))
        .isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(Close.now(east, JOB)).isEqualTo(CONFLICT);
    assertThat(Close.now(east, Subject.device("renamed"))).isEqualTo(CONFLICT);
  }

  @Test
  void norDoesAShardThatHasDroppedTheLoginForLackOfRoom() {
    var small =
        World.threeRegions(
            1, Map.of("remembered_shells", "1", "login_lifetime", "8s", "token_lifetime", "4s"));
    Client desk = small.region(WEST);
    desk.open(desk.connectAs(BACKUP, desk.signIn(BACKUP), NEXUS));
    assertThat(desk.revoke(BACKUP)).isEqualTo(SAVED);
    small.runFor(ofSeconds(2));
    desk.logIn(Population.DEPLOY, NEXUS);
    desk.logIn(Population.MONITOR, NEXUS);
    small.runFor(ofSeconds(30));

    assertThat(Close.now(desk, JOB)).isEqualTo(CONFLICT);
  }

  @Test
  void aShellThatNoCloseCouldReviveStopsNone() {
    west.logIn(BACKUP, NEXUS);
    revokedOn(Population.device(WEST, Platform.JUNOS));

    assertThat(Close.now(west, JOB)).isEqualTo(SAVED);
  }

  @Test
  void norDoesAnotherUsers() {
    revokedOn(NEXUS);
    assertThat(west.revoke(ALICE)).isEqualTo(SAVED);

    assertThat(Close.now(west, Subject.principal(ALICE))).isEqualTo(SAVED);
  }

  private Shell revokedOn(Device device) {
    Shell shell = west.open(west.connectAs(BACKUP, west.signIn(BACKUP), device));
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    return shell;
  }
}
