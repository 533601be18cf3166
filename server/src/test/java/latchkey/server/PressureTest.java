package latchkey.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import latchkey.runtime.HogsFirst;
import latchkey.runtime.StillLoop;
import latchkey.store.tokens.MintGate;
import org.junit.jupiter.api.Test;

class PressureTest {
  private final StillLoop loop = new StillLoop(0);
  private final Random random = new Random(1);
  private boolean portsOpen;
  private final Pressure pressure = new Pressure(loop, () -> portsOpen);
  private final HogsFirst mints = pressure.mintThrottle(MintGate.LIMITS);

  PressureTest() {
    loop.schedule(0, () -> {});
  }

  @Test
  void aRestartedServerRefusesNothingBesideANeighbourThatIsALittleLate() {
    mintFor(2, 300, 480);
    portsOpen = true;
    mintFor(2, 300, 480);

    var turns = mintFor(40, 300, 480);
    mintFor(2, 300, 480);

    assertThat(turns.stream().filter(turn -> !turn.getNow(false)).count()).isZero();
  }

  @Test
  void butItGivesWayToOneThatIsOverloaded() {
    mintFor(2, 0, 1);
    portsOpen = true;

    var turns = mintFor(10, 700, 900);

    assertThat(turns.stream().filter(turn -> turn.getNow(false)).count())
        .isLessThan(turns.size() / 5);
  }

  /** Twenty senders ask for 200 a second, while the region's backlog wanders between the bounds. */
  private List<CompletableFuture<Boolean>> mintFor(int seconds, int leastMs, int mostMs) {
    var turns = new ArrayList<CompletableFuture<Boolean>>();
    for (int i = 0; i < 200 * seconds; i++) {
      if (i % 50 == 0) {
        pressure.heard(random.nextInt(leastMs, mostMs));
      }
      turns.add(mints.enter("job-" + i % 20));
      loop.skip(5);
      loop.runNewestTimer();
    }
    return turns;
  }
}
