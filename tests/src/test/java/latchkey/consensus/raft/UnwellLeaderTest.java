package latchkey.consensus.raft;

import static latchkey.consensus.raft.TestGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The hand-over through the real Raft library. A write hangs where it waits for its record. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnwellLeaderTest {
  private final Map<String, CompletableFuture<Void>> thaws = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> replayed = new CompletableFuture<>();
  private TestGroup group;

  @BeforeEach
  void startGroup(@TempDir Path root) throws Exception {
    group = new TestGroup(root, Timing.REGION, 1 << 20);
    for (String id : TestGroup.IDS) {
      thaws.put(id, CompletableFuture.completedFuture(null));
      group.records = record -> new Freezable(id, record);
      group.start(id);
    }
    group.assertNothingLost();
  }

  @AfterEach
  void stopGroup() throws IOException {
    thaws.values().forEach(thaw -> thaw.complete(null));
    replayed.complete(null);
    group.close();
  }

  @Test
  void aLeaderWhoseWritesHangSaysThatItNoLongerLeadsAndTheOthersGoOn() throws Exception {
    TestMember hung = group.leader();
    thaws.put(hung.id, new CompletableFuture<>());

    await("the hung leader to give up", () -> !hung.leading);
    group.write(20);
    assertThat(hung.leading).isFalse();
    assertThat(hung.lines()).doesNotContain(group.confirmed.getLast());

    thaws.get(hung.id).complete(null);
    group.assertNothingLost();
  }

  @Test
  void aMemberThatHandedOverLeadsAgainIfOnlyItsLogCanWin() throws Exception {
    TestMember first = group.leader();
    thaws.put(first.id, new CompletableFuture<>());
    await("the hung leader to give up", () -> !first.leading);
    group.write(1);
    thaws.get(first.id).complete(null);
    String second = group.leader().id;
    String third =
        TestGroup.others(first.id).stream()
            .filter(id -> !id.equals(second))
            .findFirst()
            .orElseThrow();

    group.isolate(third);
    group.write(5);
    group.kill(second);
    group.rejoin(third);

    group.assertNothingLost();
  }

  @Test
  void aMemberThatIsElectedBeforeItHasAppliedItsLogHandsTheLeadToOneThatHas() throws Exception {
    String first = group.leader().id;
    TestMember behind = group.member(TestGroup.others(first).getFirst());
    TestMember ready = group.member(TestGroup.others(first).getLast());
    behind.holdLoopUntil(replayed);
    group.write(100);

    // Only the log of the one that is behind can then win.
    group.isolate(ready.id);
    group.write(1);
    group.kill(first);
    group.rejoin(ready.id);

    group.write(5);
    assertThat(group.leader()).isSameAs(ready);
    replayed.complete(null);
    group.assertNothingLost();
  }

  @Test
  void aLeaderThatHearsNobodyIsReplaced() throws Exception {
    TestMember deaf = group.leader();

    group.deafen(deaf.id);
    await("the deaf leader to give up", () -> !deaf.leading);

    group.write(5);
    assertThat(group.leader()).isNotSameAs(deaf);
  }

  @Test
  void followersReplaceALeaderThatIsHeardButLeavesTheirQuestionsUnanswered() throws Exception {
    TestMember late = group.leader();

    TestGroup.others(late.id).forEach(follower -> group.cutCallsFrom(follower, late.id));
    await("the late leader to be replaced", () -> !late.leading);

    group.rejoin(late.id);
    group.assertNothingLost();
  }

  private final class Freezable implements PromiseRecord {
    private final String id;
    private final PromiseRecord record;

    Freezable(String id, PromiseRecord record) {
      this.id = id;
      this.record = record;
    }

    @Override
    public CompletableFuture<Optional<Promise>> begin() {
      return record.begin();
    }

    @Override
    public CompletableFuture<Void> write(Promise promise) {
      return thaws.get(id).thenCompose(_ -> record.write(promise));
    }
  }
}
