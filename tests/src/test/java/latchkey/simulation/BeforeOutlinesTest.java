package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Settings;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import latchkey.wire.Feature;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At the level before outlines, some processes may run a release that cannot read one. */
class BeforeOutlinesTest {
  private static final String COMMAND = "show version";

  private final World world = new World(new Scheduler(1), Settings.parse(Map.of()), new Tally());
  private Shell good;

  @BeforeEach
  void logIn() {
    world.foundAt(Feature.NOTICES_EVERYWHERE.level() - 1);
    world.boot();
    world.runFor(ofSeconds(10));
    good = world.region(WEST).logIn(BACKUP, ROUTER);
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(15));
  }

  @Test
  void aRegionThatIsLateWithAFloodGetsNone() {
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> true));
    setRate(1);

    floodAndAssertThatNothingOfItComes();

    assertThat(good.run(COMMAND)).isEqualTo(NO_LEASE);
  }

  @Test
  void oneThatStandsStillIsSentNothing() {
    long index = world.region(WEST).server().knownIndex();
    world.nodes(WEST).forEach(it -> it.process().pause());
    world.runFor(ofSeconds(3));
    floodAndAssertThatNothingOfItComes();

    world.cutOff(WEST);
    world.nodes(WEST).forEach(it -> it.process().resume());
    world.runFor(ofSeconds(10));

    assertThat(world.region(WEST).server().broker().knowledge().index()).isEqualTo(index);
  }

  @Test
  void noServerFetchesForItsWitnessThoughOneDoesNotKnowTheLevel() {
    world.witness(WEST).forEach(Node::kill);
    Server blank = world.region(WEST).server();
    blank.kill();
    blank.snapshots().files.clear();
    blank.start();

    floodAndAssertThatNothingOfItComes();

    assertThat(world.servers(WEST))
        .noneMatch(it -> it.snapshots().files.containsKey("for-the-witness.snapshot"));
  }

  /** The commit has no notice, and nothing that lies beyond it can come ahead. */
  @KnownIssue
  @Test
  void aLongCatchUpAcrossTheCommitDeniesNoGoodCommand() {
    setRate(250);
    for (int edit = 0; edit < 25; edit++) {
      ImagesTest.saveABulkyEdit(world, EAST, edit);
    }

    world.region(EAST).server().upgrade().awaitYes();

    for (int tries = 0; tries < 40; tries++) {
      assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
      world.runFor(ofMillis(250));
    }
  }

  private void floodAndAssertThatNothingOfItComes() {
    long index = world.region(EAST).server().view().index();
    LateRegionTest.flood(world, MONITOR, 0);
    world.runFor(ofSeconds(12));
    assertThat(world.servers(WEST)).allMatch(it -> it.broker().knowledge().index() <= index);
  }

  private void setRate(int bytesPerMs) {
    WEST.others()
        .forEach(far -> world.network().setBulkRate(far.number(), WEST.number(), bytesPerMs));
  }
}
