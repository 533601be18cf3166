package latchkey.consensus.raft;

import static latchkey.consensus.raft.TestGroup.others;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member whose link needs longer for one entry, or one piece of a snapshot, than its time-out.
 */
class ThinLinkTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itTakesALongEntryAndThenMakesAMajority(boolean isTheThirdUp, @TempDir Path root)
      throws Exception {
    try (var group = new TestGroup(root, Timing.WAN, 64 << 20)) {
      group.start("a", "b", "c");
      group.assertNothingLost();
      var leader = group.leader();
      String far = others(leader.id).getFirst();
      String third = others(leader.id).getLast();
      group.setBytesPerSecond(far, 100_000);
      if (!isTheThirdUp) {
        group.kill(third);
      }

      String line = "x".repeat(800_000);
      var _ = leader.offer(line);

      TestGroup.await("the long entry", () -> group.member(far).lines().contains(line));
      if (isTheThirdUp) {
        group.write(1);
        group.kill(third);
      }
      group.assertNothingLost();
    }
  }

  /** Its first piece needs 23 s, which is longer than a copy may stall. */
  @Test
  void itIsRefilledFromASnapshotAndThenMakesAMajority(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, Timing.WAN, 64 << 10)) {
      group.start("a", "b", "c");
      var leader = group.leader();
      String far = others(leader.id).getFirst();
      group.assertNothingLost();
      group.kill(far);
      group.wipe(far);
      String line = "x".repeat(SnapshotCopy.PIECE_BYTES);
      assertThat(leader.offer(line).get()).isTrue();
      while (Files.exists(group.data(leader.id).resolve("00000000000000000001.log"))) {
        group.write(10);
      }
      group.setBytesPerSecond(far, SnapshotCopy.PIECE_BYTES / 23);

      group.start(far);

      TestGroup.await("the snapshot", () -> group.member(far).restores.get() > 0);
      assertThat(group.member(far).lines()).contains(line);
      group.assertNothingLost();
      group.kill(others(leader.id).getLast());
      group.assertNothingLost();
    }
  }
}
