package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Tampering;
import latchkey.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** P9. */
class SnapshotsTest {
  @ParameterizedTest
  @EnumSource(Tampering.class)
  void noRestartInACutRegionLiftsARevocation(Tampering tampering) {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    var revoked = west.logIn(ALICE, ROUTER);
    var kept = west.logIn(BOB, ROUTER);
    Map<String, byte[]> files = west.server().snapshots().files;
    world.runFor(ofSeconds(31));
    var beforeTheMark = new TreeMap<>(files);
    assertThat(west.revoke(ALICE)).isEqualTo(SAVED);
    world.runFor(ofSeconds(31));
    assertThat(files.size()).isGreaterThan(beforeTheMark.size()).isGreaterThan(1);

    world.cutOff(WEST);
    world.directory().get(WEST.number()).kill();
    west.server().kill();
    tampering.apply(files, beforeTheMark, world.scheduler());
    world.runFor(ofSeconds(5));
    west.server().start();

    assertThat(west.tryMint(world.history().codeSignIns.getFirst().attempt().value(), ROUTER))
        .isEqualTo(REVOKED);
    assertThat(revoked.run("show version")).isEqualTo(REVOKED);
    assertThat(kept.run("show version")).isEqualTo(PERMITTED);
  }

  @InWorlds
  void snapshotsCarryTheMarksButAServerWithNoWitnessRefuses(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var shell = west.logIn(ALICE, ROUTER);
    assertThat(west.revoke(BOB)).isEqualTo(SAVED);
    world.runFor(ofSeconds(31));
    long index = west.server().view().index();

    world.witness(WEST).forEach(Member::kill);
    west.server().restart();

    assertThat(west.server().view().index()).isEqualTo(index);
    assertThat(shell.run("show version")).isEqualTo(NO_LEASE);
    assertThat(west.trySignIn(BACKUP)).isEqualTo(NO_LEASE);
    assertThat(west.server().isReady()).isFalse();
    world.runFor(ofSeconds(3));
    assertThat(west.server().isReady()).as("its ports are open, to refuse").isTrue();
  }

  @InWorlds
  void aServerWhoseDiskIsFullServesOn(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    west.server().snapshots().full = true;
    var shell = west.logIn(ALICE, ROUTER);
    assertThat(west.revoke(ALICE)).isEqualTo(SAVED);
    world.runFor(ofSeconds(61));

    assertThat(west.logIn(BOB, ROUTER).run("show version")).isEqualTo(PERMITTED);
    west.server().restart();
    assertThat(shell.run("show version")).isEqualTo(REVOKED);
  }
}
