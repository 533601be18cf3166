package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import latchkey.simulation.log.SameState;
import latchkey.simulation.random.RandomRun;
import latchkey.simulation.world.World;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A snapshot holds all that decides anything. The logs of random runs are applied by one member
 * that takes no snapshot in, one that keeps starting from its own, and one that keeps falling
 * behind and is then sent one.
 */
class WholeSnapshotsTest {
  private static final int MEAN_ENTRIES_BETWEEN = 25;

  static LongStream seeds() {
    long first = Long.getLong("first", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMemberThatRestoresOneGoesOnAsAnyOther(long seed) throws Exception {
    RandomRun.Mode[] modes = RandomRun.Mode.values();
    RandomRun run = new RandomRun(seed, modes[(int) (seed % modes.length)]).run();
    var world = (World) Release.field(run, "world");
    List<Log> logs = Log.allIn(world);
    for (int at = 0; at < logs.size(); at++) {
      compare(
          Seat.of(world.groups().get(at).getFirst(), world),
          logs.get(at),
          new SplittableRandom(seed));
    }
  }

  private static void compare(Seat seat, Log log, SplittableRandom chance)
      throws ReflectiveOperationException {
    Replay plain = seat.start();
    Replay restarted = seat.start();
    Replay lagging = seat.start();
    boolean lags = false;
    for (Log.Entry entry : log.entries()) {
      String where = "entry %d of %s".formatted(entry.index(), log.member());
      List<String> answers = plain.apply(entry, Level.NEWEST);
      assertThat(restarted.apply(entry, Level.NEWEST)).as(where).isEqualTo(answers);
      if (!lags) {
        assertThat(lagging.apply(entry, Level.NEWEST)).as(where).isEqualTo(answers);
      }
      if (chance.nextInt(MEAN_ENTRIES_BETWEEN) == 0) {
        byte[] snapshot = plain.snapshot();
        for (Replay other : lags ? List.of(restarted) : List.of(restarted, lagging)) {
          assertThat(SameState.is(snapshot, other.snapshot(), seat.isDirectory()))
              .as("the same state after " + where)
              .isTrue();
        }
        restarted = seat.start();
        restarted.restore(snapshot);
        if (lags) {
          lagging.restore(snapshot);
        }
        lags = !lags && chance.nextInt(4) == 0;
      }
    }
  }
}
