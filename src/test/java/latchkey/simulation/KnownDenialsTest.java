package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Good requests that are still denied, or answered late. */
class KnownDenialsTest {
  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);

  @Test
  @KnownIssue
  void aLongCatchUpDeniesNoGoodCommand() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    world.cutOff(WEST);
    for (int edit = 0; edit < 39; edit++) {
      ImagesTest.saveABulkyEdit(world, EAST, edit);
    }
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(1));
    world.heal();
    WEST.others().forEach(far -> world.network().setExtraDelay(far.number(), WEST.number(), 300));

    assertThat(outcomesOf(60, 250, () -> shell.runAt(west.server(), "show version")))
        .containsOnly(PERMITTED);
  }

  private List<Outcome> outcomesOf(int count, long gapMs, Supplier<Attempt<?>> request) {
    var attempts = new ArrayList<Attempt<?>>();
    for (int i = 0; i < count; i++) {
      attempts.add(request.get());
      world.scheduler().runFor(gapMs);
    }
    return attempts.stream().map(Attempt::await).distinct().toList();
  }
}
