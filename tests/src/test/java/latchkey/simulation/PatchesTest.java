package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import latchkey.feed.RandomDeltas;
import latchkey.model.Standing;
import latchkey.model.marks.Subject;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.Tampering;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;

/** P6 and P9 for marks that reach a server inside patches. */
class PatchesTest {
  private static final String COMMAND = "show version";

  private World world;
  private Client west;
  private Client east;
  private Server server;

  @InWorlds
  void aMarkInsideAPatchVoidsACachedLineAndSparesTheOthers(long seed) {
    begin(seed);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    assertThat(List.of(revoked.run(COMMAND), good.run(COMMAND))).containsOnly(PERMITTED);
    world.cutOff(WEST);
    LateRegionTest.flood(world, DEPLOY, 1);
    assertThat(east.revoke(revoked)).isEqualTo(SAVED);

    world.heal();
    world.runUntil(() -> server.view().index() == east.server().view().index());

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void noSnapshotOfAPatchedViewLiftsAMarkInACut() {
    begin(1);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    Map<String, byte[]> older = nextSnapshots();
    LateRegionTest.flood(world, DEPLOY, 1);
    assertThat(east.revoke(revoked)).isEqualTo(SAVED);
    LateRegionTest.flood(world, DEPLOY, 2);
    Map<String, byte[]> newer = nextSnapshots();
    world.cutOff(WEST);
    world.runFor(ofSeconds(8));

    for (Tampering tampering : Tampering.values()) {
      restartWith(tampering, newer, older);

      assertThat(revoked.run(COMMAND)).as("%s", tampering).isEqualTo(REVOKED);
      assertThat(good.run(COMMAND)).as("%s", tampering).isEqualTo(PERMITTED);
      assertItHasTheDirectorysView();
    }
  }

  @Test
  void norDoesOneFromBeforeARestore() {
    begin(1);
    Map<String, byte[]> older = nextSnapshots();
    var recovery = new Recovery(east.server());
    var backup = recovery.backUp();
    LateRegionTest.flood(world, DEPLOY, 1);
    world.runFor(ofSeconds(2));
    world.directory().forEach(Member::wipe);
    recovery.restore(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, Region.ALL);
    long lock = east.lock(Subject.principal(BACKUP));
    LateRegionTest.flood(world, DEPLOY, 2);
    Map<String, byte[]> newer = nextSnapshots();

    for (Tampering tampering : Tampering.values()) {
      restartWith(tampering, newer, older);

      assertThat(server.view().marks().lockOn(Subject.principal(BACKUP))).isEqualTo(lock);
      assertItHasTheDirectorysView();
    }
  }

  /** A member that has restarted knows nothing of the patch, and the other has its own. */
  @InWorlds
  void aServerWhoseSourceGoesInTheMiddleOfAPatchFinishesWithAnother(long seed) {
    begin(seed);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    for (int number = 0; number < 8; number++) {
      LateRegionTest.flood(world, DEPLOY, number);
    }
    assertThat(east.revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    List<Member> followers = world.witness(WEST).stream().filter(it -> !it.leads()).toList();
    followers.forEach(it -> it.machine().setSlowBuilds(200));
    server.kill();
    server.snapshots().files.clear();
    server.start();

    for (Member follower : followers) {
      world.runFor(ofMillis(follower == followers.getFirst() ? 600 : 0));
      assertThat(server.status().standing()).isEqualTo(Standing.UNSURE);
      follower.restart();
    }
    world.runUntil(() -> server.status().standing() == Standing.CURRENT);

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertItHasTheDirectorysView();
  }

  private void begin(long seed) {
    world = World.threeRegions(seed);
    west = world.region(WEST);
    east = world.region(EAST);
    server = west.server();
  }

  private Map<String, byte[]> nextSnapshots() {
    world.runFor(world.settings().snapshotInterval().plusSeconds(2));
    return new TreeMap<>(server.snapshots().files);
  }

  private void restartWith(Tampering tampering, Map<String, byte[]> own, Map<String, byte[]> old) {
    server.kill();
    server.snapshots().files.clear();
    server.snapshots().files.putAll(own);
    tampering.apply(server.snapshots().files, old, world.scheduler());
    server.start();
    world.runUntil(() -> server.status().standing().serves());
  }

  private void assertItHasTheDirectorysView() {
    assertThat(RandomDeltas.imageOf(server.view()))
        .isEqualTo(RandomDeltas.imageOf(east.server().view()));
  }
}
