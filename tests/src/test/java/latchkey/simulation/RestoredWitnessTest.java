package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.model.marks.Subject;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * All of a region's store disks go back to a backup inside a cut, while its directory member is
 * down, and one server loses its snapshots. Whoever else knows better must keep that one out (P9).
 */
class RestoredWitnessTest {
  private static final String COMMAND = "show version";

  private World world;
  private List<Member> stores;
  private Server other;
  private Shell shell;

  @InWorlds
  void aServerThatRanThroughoutShowsThatMarksAreMissing(long seed) {
    logInAndBackUp(seed);
    revokeAndCut();

    restore();

    assertNeverPermitted();
  }

  @InWorlds
  void aTokenThatTheRestoredShardHasLostIsRefused(long seed) {
    logInAndBackUp(seed);
    Shell later = world.region(WEST).logIn(BACKUP, ROUTER);
    revokeAndCut();

    restore();
    world.runFor(ofSeconds(12));

    assertThat(later.redeemAt(other).await()).isEqualTo(UNKNOWN_TOKEN);
  }

  @InWorlds
  void soDoTheSnapshotsOfOneThatRestarted(long seed) {
    logInAndBackUp(seed);
    revokeAndCut();
    other.kill();

    restore();
    other.start();

    assertNeverPermitted();
  }

  @InWorlds
  void aLocalLockIsNotLiftedEither(long seed) {
    logInAndBackUp(seed);
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
    world
        .history()
        .lockHere(Subject.principal(BACKUP), Population.adminSignIn(), WEST)
        .sendTo(other)
        .awaitYes();

    restore();

    assertNeverPermitted();
  }

  /**
   * If nobody knows better, the region is as it would be after a loss of power at the time of the
   * backup. P7 wants that one to serve, so this is a limit.
   */
  @InWorlds
  void withNoTraceOfTheMarkItIsEnforcedFromTheHeal(long seed) {
    loseEveryTraceOfAMark(seed);
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);

    world.heal();
    world.runFor(ofSeconds(10));
    assertThat(shell.run(COMMAND)).isEqualTo(REVOKED);
  }

  @KnownIssue
  @Test
  void orEvenBeforeIt() {
    loseEveryTraceOfAMark(1);

    assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
  }

  /** A server has the marks that the witness lacks, and has no way to hand them back. */
  @KnownIssue
  @Test
  void aGoodShellGoesOnWhereAServerKnowsBetter() {
    logInAndBackUp(1);
    Shell good = world.server(WEST, 1).logIn(Population.DEPLOY, ROUTER);
    stores.forEach(Member::backUp);
    revokeAndCut();

    restore();
    world.runFor(ofSeconds(30));

    assertThat(world.server(WEST, 1).run(good, COMMAND)).isEqualTo(PERMITTED);
  }

  private void loseEveryTraceOfAMark(long seed) {
    logInAndBackUp(seed);
    revokeAndCut();
    other.kill();
    other.snapshots().files.clear();

    restore();
    other.start();
    world.runFor(ofSeconds(15));
  }

  private void logInAndBackUp(long seed) {
    world = World.threeRegions(seed, Map.of("snapshot_interval", "1s"));
    stores =
        world.groups().stream()
            .flatMap(List::stream)
            .filter(it -> it.region() == WEST && it.shard() != null)
            .toList();
    other = world.server(WEST, 1).server();
    shell = world.region(WEST).logIn(BACKUP, ROUTER);
    world.runFor(ofSeconds(1));
    stores.forEach(Member::backUp);
  }

  private void revokeAndCut() {
    assertThat(world.region(WEST).revoke(shell)).isEqualTo(SAVED);
    world.runFor(ofSeconds(4));
    world.cutOff(WEST);
  }

  private void restore() {
    Server forgetful = world.region(WEST).server();
    forgetful.kill();
    forgetful.snapshots().files.clear();
    world.directory().get(WEST.number()).cutPower();
    stores.forEach(Member::cutPower);
    stores.forEach(Member::rollBack);
    stores.forEach(Member::giveUpLaterEntries);
    stores.forEach(Node::start);
    forgetful.start();
  }

  private void assertNeverPermitted() {
    for (int tries = 0; tries < 100; tries++) {
      assertThat(shell.run(COMMAND)).isNotEqualTo(PERMITTED);
      world.runFor(ofMillis(100));
    }
  }
}
