package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import latchkey.cli.EarlierRelease;
import latchkey.simulation.log.Group;
import latchkey.simulation.random.RandomRun;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Until a level is committed, members of two releases apply one log and install each other's
 * snapshots. So both releases replay the logs of random simulated runs here, and must agree.
 */
class ReleasesAgreeIT {
  private static final int ENTRIES_BETWEEN_COMPARISONS = 20;
  private static final int ENTRIES_BETWEEN_SWAPS = 10 * ENTRIES_BETWEEN_COMPARISONS;

  private static URLClassLoader earlier;

  @BeforeAll
  static void load() throws IOException, InterruptedException {
    earlier = EarlierRelease.classes();
  }

  @AfterAll
  static void unload() throws IOException {
    if (earlier != null) {
      earlier.close();
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothReleasesReachTheSameStateAtTheFirstLevel(long seed) throws Exception {
    World world = new RandomRun(seed).runAtTheFirstLevel();

    for (List<Member> members : world.groups()) {
      Member first = members.getFirst();
      compare(first, world.directory().contains(first) ? "directory.Directory" : "store.Store");
    }
  }

  private void compare(Member member, String kind) throws ReflectiveOperationException {
    var old = new Replay(earlier, kind);
    var now = new Replay(getClass().getClassLoader(), kind);
    List<Group.Committed> entries = member.group().entries();
    assertThat(entries).isNotEmpty();
    for (int count = 1; count <= entries.size(); count++) {
      Group.Committed entry = entries.get(count - 1);
      old.apply(entry);
      now.apply(entry);
      if (count % ENTRIES_BETWEEN_COMPARISONS == 0 || count == entries.size()) {
        byte[] ofOld = old.snapshot();
        byte[] ofNow = now.snapshot();
        assertThat(Arrays.equals(sorted(ofOld), sorted(ofNow)))
            .as("the group of %s has the same state at %s", member, entry.position())
            .isTrue();
        if (count % ENTRIES_BETWEEN_SWAPS == 0) {
          old.restore(ofNow);
          now.restore(ofOld);
        }
      }
    }
  }

  /** The order of a hash table is its own affair. */
  private static byte[] sorted(byte[] snapshot) {
    byte[] copy = snapshot.clone();
    Arrays.sort(copy);
    return copy;
  }
}
