package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Settings;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** The upgrade of a cluster that retires names already. */
class UpgradeFromNamesTest {
  @Test
  void aServerThatBeganItWithNoViewLiftsNoRetirement() {
    var world = new World(new Scheduler(1), Settings.parse(Map.of()), new Tally());
    world.foundAt(Feature.LOGIN_NAMES.level());
    world.boot();
    world.runFor(ofSeconds(10));
    assertThat(world.region(WEST).revoke(BACKUP)).isEqualTo(SAVED);
    Server server = world.region(WEST).server();
    server.kill();
    server.snapshots().files.clear();
    world.shard(WEST, 0).forEach(it -> it.kill());
    server.start();
    world.runUntil(server::isReady);
    assertThat(server.view().index()).isZero();

    var upgrade = server.upgrade();
    world.shard(WEST, 0).forEach(it -> it.start());
    world.runFor(ofSeconds(10));

    assertThat(upgrade.await()).isEqualTo(SAVED);
    assertThat(server.view().level()).isEqualTo(Level.NEWEST);
    assertThat(server.view().names().isPlainRetired(BACKUP, SWITCH.name())).isTrue();
  }
}
