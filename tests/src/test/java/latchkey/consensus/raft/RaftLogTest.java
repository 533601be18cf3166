package latchkey.consensus.raft;

import static latchkey.consensus.raft.TestGroup.await;
import static latchkey.consensus.raft.TestGroup.others;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RaftLogTest {
  private TestGroup group;

  @BeforeEach
  void startGroup(@TempDir Path root) throws Exception {
    group = new TestGroup(root, Timing.REGION, 32 << 10);
    group.start("a", "b", "c");
    group.write(5);
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void aLeaderWhoseSnapshotIsDamagedStopsAndTheThirdMemberRefills() throws Exception {
    for (String id : TestGroup.IDS) {
      while (Files.exists(group.data(id).resolve("00000000000000000001.log"))) {
        group.write(50);
      }
    }
    // A newer snapshot would replace the damaged one, and another leader would offer its own.
    group.kill("a", "b", "c");
    group.compactAfterBytes = 1 << 20;
    group.timing = Timing.WAN;
    group.start("a", "b", "c");
    group.assertNothingLost();
    var leader = group.leader();
    String fresh = others(leader.id).getFirst();
    group.kill(fresh);
    group.wipe(fresh);
    Path snapshot = group.data(leader.id).resolve("snapshot");
    byte[] bytes = Files.readAllBytes(snapshot);
    bytes[bytes.length / 2] ^= 1;
    Files.write(snapshot, bytes);

    group.start(fresh);

    TestGroup.await("the leader to stop", leader.failure::isDone);
    assertThat(leader.failure.get()).hasMessageContaining(snapshot + " is damaged");
    group.kill(leader.id);
    TestGroup.await("a refill", () -> group.member(fresh).lines().containsAll(group.confirmed));
  }

  @Test
  void entriesAreAppliedEverywhereInTheOrderOffered() throws Exception {
    var leader = group.leader();
    List<String> lines =
        IntStream.range(0, 300).mapToObj(i -> i + "y".repeat(i % 100 == 0 ? 1 << 20 : i)).toList();

    var outcomes = lines.stream().map(leader::offer).toList();

    for (int i = 0; i < lines.size(); i++) {
      if (outcomes.get(i).get()) {
        group.confirmed.add(lines.get(i));
      }
    }
    assertThat(group.confirmed).contains(lines.getFirst());
    group.assertNothingLost();
  }

  @Test
  void aFollowerNamesTheLeaderAndAppendsNothing() throws Exception {
    String leader = group.leader().id;
    var follower = group.member(others(leader).getFirst());

    await("the follower to know its leader", () -> leader.equals(follower.leader()));
    assertThat(follower.offer("misplaced").get()).isFalse();
    group.assertNothingLost();
    assertThat(follower.lines()).doesNotContain("misplaced");
  }

  @Test
  void aCutOffLeaderDoubtsItsEntryAndLaterDropsIt() throws Exception {
    var old = group.leader();
    group.isolate(old.id);

    assertThat(old.offer("stranded").get()).isFalse();
    group.write(20);
    group.rejoin(old.id);

    group.assertNothingLost();
    assertThat(old.lines()).doesNotContain("stranded");
  }

  @Test
  void theGroupCommitsWithOneLinkCut() throws Exception {
    String leader = group.leader().id;
    group.cut(leader, others(leader).getFirst());
    Thread.sleep(4L * Timing.REGION.electionMs());
    group.write(20);

    group.rejoin(leader);
    group.assertNothingLost();
  }

  @Test
  void theDirectorysTimingHoldsOverTheLongestRoundTrip(@TempDir Path root) throws Exception {
    group.close();
    group = new TestGroup(root, Timing.WAN, 1 << 20);
    group.setRoundTripMs(400);
    group.start("a", "b", "c");
    group.write(2);
    var leader = group.leader();
    long term = leader.position.term();

    group.cut(leader.id, others(leader.id).getFirst());
    group.write(15);
    assertThat(group.leader().position.term()).as("one cut link unseats nobody").isEqualTo(term);

    group.kill(leader.id);
    group.assertNothingLost();
  }

  @Test
  void aLeaderThatStopsCleanlyHasASuccessorAlready(@TempDir Path root) throws Exception {
    group.close();
    group = new TestGroup(root, new Timing(4000, 100, 0, 0), 1 << 20);
    group.start("a", "b", "c");
    group.assertNothingLost();
    String old = group.leader().id;
    long oldTerm = group.leader().position.term();

    group.stop(old);

    // Followers stay loyal for a whole time-out, so only a hand-over can have moved the term.
    assertThat(others(old).stream().map(id -> group.member(id).leader())).doesNotContain(old);
    group.assertNothingLost();
    assertThat(group.leader().position.term()).isGreaterThan(oldTerm);
  }

  @Test
  void theLogIsCompactedAndAllRestartFromTheirSnapshots() throws Exception {
    Path firstSegment = group.data("a").resolve("00000000000000000001.log");
    while (Files.exists(firstSegment) && group.confirmed.size() < 20_000) {
      group.write(50);
    }
    assertThat(firstSegment).doesNotExist();

    group.kill("a", "b", "c");
    group.start("a", "b", "c");

    group.assertNothingLost();
    assertThat(group.member("a").restores).hasPositiveValue();
  }

  @Test
  void aFullDiskStopsTheMemberAndAcknowledgesNothing() throws Exception {
    var leader = group.leader();
    String full = others(leader.id).getFirst();
    group.kill(others(leader.id).getLast());
    // The next segment is written to a device that is always full.
    Files.createSymbolicLink(group.data(full).resolve("segment.draft"), Path.of("/dev/full"));
    for (int i = 0; i < 5000 && !group.member(full).failure.isDone(); i++) {
      String line = i + "z".repeat(1000);
      if (group.leader().offer(line).get()) {
        group.confirmed.add(line);
      }
    }

    assertThat(group.member(full).failure.getNow(null))
        .hasMessageContainingAll(group.data(full).toString(), "No space left", "Free some space");
    await("the leader to give up", () -> group.leaderNow().isEmpty());
    assertThat(leader.offer("unsaved").get()).isFalse();

    group.kill(full);
    Files.delete(group.data(full).resolve("segment.draft"));
    group.start(others(leader.id).toArray(String[]::new));
    group.assertNothingLost();
  }

  @Test
  void aSecondProcessCannotUseTheSameDataDirectory() {
    assertThatThrownBy(() -> group.start("a")).hasMessageContaining("in use");
  }
}
