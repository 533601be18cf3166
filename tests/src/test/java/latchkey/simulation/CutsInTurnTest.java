package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.Invariant.P4_NO_CODE_SIGN_IN_WITHOUT_A_MAJORITY;
import static latchkey.simulation.Invariant.P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY;
import static latchkey.simulation.world.Outcome.BAD_CREDENTIALS;
import static latchkey.simulation.world.Outcome.NO_MAJORITY;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Outcome.UNKNOWN_OUTCOME;
import static latchkey.simulation.world.Population.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.simulation.check.Canaries;
import latchkey.simulation.check.Checker;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/**
 * P4 and P8 in a region whose ways out and in are open in turn, never together. It reaches a
 * majority all the same, and the checks must tell that from a cut.
 */
class CutsInTurnTest {
  /** A message that leaves early in one turn arrives, and is answered, early in the next. */
  private static final long TURN_MS = 400;

  private World world;
  private Checker checker;
  private Region leading;

  @InWorlds
  void aCodeThatReachesAMajorityInTurnsSignsInAndIsSpent(long seed) {
    start(seed);
    var code = world.code(ALICE, 0);

    var attempt = world.history().signIn(world.region(leading).server(), code);
    for (int roundTrip = 0; roundTrip < 3; roundTrip++) {
      takeTurns();
    }

    assertThat(attempt.outcome()).isEqualTo(SIGNED_IN);
    world.runUntil(
        () ->
            world.directory().stream().anyMatch(next -> next.region() != leading && next.leads()));
    var replay = new History.Code(ALICE, code.step(), 0);
    assertThat(world.region(leading.others().getFirst()).trySignIn(replay))
        .isEqualTo(BAD_CREDENTIALS);
    checker.checkHistory();
  }

  @InWorlds
  void aChangeIsUnknownIfTheTurnsEndAfterItsMajorityCheck(long seed) {
    start(seed);
    var change = Canaries.marks(world.history(), List.of());

    var attempt = change.sendTo(world.region(leading).server());
    takeTurns();

    assertThat(attempt.await()).isEqualTo(UNKNOWN_OUTCOME);
    world.runFor(ofSeconds(1));
    world.heal();
    world.runFor(ofSeconds(10));
    assertThat(world.region(leading).send(change)).isEqualTo(SAVED);
    checker.checkHistory();
  }

  @InWorlds
  void answersToEarlierMessagesDoNotEndACut(long seed) {
    start(seed);
    takeOneTurn(true);
    var server = world.region(leading).server();

    var signIn = world.history().signIn(server, world.code(ALICE, 0));
    var change = Canaries.marks(world.history(), List.of()).sendTo(server);
    takeOneTurn(false);

    assertThat(List.of(signIn.await(), change.await())).containsOnly(NO_MAJORITY);
    checker.checkHistory();
    assertThat(world.tally().tested(P4_NO_CODE_SIGN_IN_WITHOUT_A_MAJORITY)).isOne();
    assertThat(world.tally().tested(P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY)).isOne();
  }

  private void start(long seed) {
    world = World.threeRegions(seed);
    checker = new Checker(world);
    leading = world.leaderOf(world.directory()).region();
    // No region has much better links, or the leader would hand over to it.
    for (Region from : Region.values()) {
      for (Region to : from.others()) {
        world.network().setExtraDelay(from.number(), to.number(), TURN_MS / 2 + 10);
      }
    }
    world.runFor(ofSeconds(4));
    for (Region other : leading.others()) {
      world.network().setExtraDelay(leading.number(), other.number(), TURN_MS);
      world.network().setExtraDelay(other.number(), leading.number(), TURN_MS);
    }
    world.runFor(ofSeconds(2));
    world.cutOff(leading);
  }

  private void takeTurns() {
    takeOneTurn(true);
    takeOneTurn(false);
  }

  private void takeOneTurn(boolean outward) {
    for (Region other : leading.others()) {
      int from = (outward ? leading : other).number();
      int to = (outward ? other : leading).number();
      world.network().mend(from, to);
      world.scheduler().after(TURN_MS - 1, () -> world.network().cut(from, to));
    }
    world.runFor(ofMillis(TURN_MS));
  }
}
