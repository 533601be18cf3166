package latchkey.consensus.raft;

import static latchkey.consensus.raft.TestGroup.await;
import static latchkey.consensus.raft.TestGroup.others;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members that come back with old or empty disks, on real sockets and files. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReturningMemberTest {
  enum Loss {
    WIPE,
    ROLLBACK
  }

  private TestGroup group;

  @BeforeEach
  void startGroup(@TempDir Path root) throws Exception {
    group = new TestGroup(root, Timing.REGION, 16 << 10);
    group.start("a", "b", "c");
    group.write(5);
    group.assertNothingLost();
    group.kill("a", "b", "c");
    for (String id : TestGroup.IDS) {
      group.backUp(id);
    }
    group.start("a", "b", "c");
    group.assertNothingLost();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  /** Plain Raft elects the laggard here, and loses everything that only a and b had. */
  @ParameterizedTest
  @CsvSource({"WIPE,false", "WIPE,true", "ROLLBACK,false", "ROLLBACK,true"})
  void aForgetfulMemberAndALaggardElectNobody(Loss loss, boolean reboot) throws Exception {
    group.kill("c");
    group.write(100);
    group.kill("a", "b");
    lose("b", loss, reboot);

    group.start("b", "c");

    group.assertNoLeaderEmerges();
    assertThat(group.member("b").waitingFor())
        .contains(reboot ? "no promise record" : "refill its log", "an answer from a");
    group.start("a");
    group.assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({"WIPE,false", "WIPE,true", "ROLLBACK,false", "ROLLBACK,true"})
  void aLeaderRefillsAMemberFromItsSnapshot(Loss loss, boolean reboot) throws Exception {
    group.write(600);
    String forgetful = others(group.leader().id).getFirst();
    group.kill(forgetful);
    lose(forgetful, loss, reboot);
    group.start(forgetful);

    group.assertNothingLost();
    assertThat(group.member(forgetful).restores).hasPositiveValue();

    // It now counts as a member with its data: the group survives the same loss of another.
    String next = others(forgetful).getFirst();
    group.kill(next);
    lose(next, loss, reboot);
    group.start(next);
    group.assertNothingLost();
  }

  @Test
  void aRestartWithItsRecordNeedsOnlyOnePeer() throws Exception {
    group.kill("a", "b", "c");
    group.start("a", "b");
    group.assertNothingLost();
  }

  @Test
  void aGroupStartsColdWithOneDiskEmpty() throws Exception {
    group.write(20);
    group.kill("a", "b", "c");
    group.reboot("a", "b", "c");
    group.wipe("c");

    group.start("a", "b", "c");

    group.assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void emptyDisksNeverBecomeANewGroup(boolean reboot) throws Exception {
    group.kill("a", "b", "c");
    for (String id : TestGroup.IDS) {
      lose(id, Loss.WIPE, reboot);
    }

    group.start("a", "b", "c");

    group.assertNoLeaderEmerges();
    await("the advice", () -> group.member("a").waitingFor().contains("override"));
  }

  @Test
  void oneOverrideRestoresAGroupFromItsLastDiskInANewEra() throws Exception {
    group.kill("a", "b", "c");
    group.reboot("a", "b", "c");
    group.wipe("b");
    group.wipe("c");

    group.start("b", "c");
    var survivor = group.startOverriding("a", "the rack flooded");

    group.assertNothingLost();
    assertThat(survivor.overrides).singleElement().asString().contains("the rack flooded");
    assertThat(group.member("b").position.era()).isPositive();
  }

  @Test
  void anOverrideThatIsNotNeededChangesNothing() throws Exception {
    group.kill("a");
    lose("a", Loss.WIPE, true);

    var member = group.startOverriding("a", "left in the unit file");

    group.assertNothingLost();
    assertThat(member.overrides).isEmpty();
    assertThat(member.position.era()).isZero();
  }

  @Test
  void aMemberThatAppliedWhatAnOverrideLostStopsAndIsRefilled() throws Exception {
    group.kill("c");
    group.write(3);
    List<String> lost = List.copyOf(group.confirmed.reversed().subList(0, 3));
    group.assertNothingLost();
    group.isolate("a");
    group.stop("b");
    group.wipe("b");
    group.reboot("b");
    group.start("c");
    group.startOverriding("b", "a is thought dead");
    await("the new era", () -> group.member("c").position.era() > 0);

    group.rejoin("a");

    await("a to stop", () -> group.member("a").failure.isDone());
    assertThat(group.member("a").failure.get()).hasMessageContaining("data directory aside");
    group.kill("a");
    group.wipe("a");
    group.start("a");
    group.confirmed.clear();
    group.assertNothingLost();
    assertThat(group.member("a").lines()).doesNotContainAnyElementsOf(lost);
  }

  @Test
  void aMemberWhoseRecordIsUnreachableAcknowledgesNothing() throws Exception {
    var remote = new RemoteRecord[1];
    group.kill("b", "c");
    group.records = record -> remote[0] = new RemoteRecord(record);
    group.start("b");
    group.assertNothingLost();

    remote[0].down = true;

    var outcome = group.leader().offer("unrecorded");
    await("the group to stall", () -> group.leaderNow().isEmpty());
    assertThat(outcome.get()).isFalse();
    assertThat(group.member("b").lines()).doesNotContain("unrecorded");
    remote[0].down = false;
    group.assertNothingLost();
  }

  /** JRaft saves a term on the thread that brought it the message, and that thread then waits. */
  @Test
  void aMemberWhoseRecordFailsAtAnElectionComesBackWithIt() throws Exception {
    var remote = new RemoteRecord[1];
    group.kill("b", "c");
    group.records = record -> remote[0] = new RemoteRecord(record);
    group.start("b");
    group.records = UnaryOperator.identity();
    group.assertNothingLost();

    remote[0].downAfterTerm = group.leader().position.term();
    group.kill("a");
    // If b leads, a quick return of a would keep it in office, and there would be no election.
    await("the group to lose its leader", () -> group.leaderNow().isEmpty());
    group.start("a");
    await("the record to fail", () -> remote[0].failures.get() > 0);

    remote[0].downAfterTerm = Long.MAX_VALUE;
    group.assertNothingLost();
  }

  private void lose(String id, Loss loss, boolean reboot) throws IOException {
    switch (loss) {
      case WIPE -> group.wipe(id);
      case ROLLBACK -> group.rollBack(id);
    }
    if (reboot) {
      group.reboot(id);
    }
  }

  /** Answers on another thread, like a witness. */
  private static final class RemoteRecord implements PromiseRecord {
    private final PromiseRecord kept;
    final AtomicInteger failures = new AtomicInteger();
    volatile boolean down;
    volatile long downAfterTerm = Long.MAX_VALUE;

    RemoteRecord(PromiseRecord kept) {
      this.kept = kept;
    }

    @Override
    public CompletableFuture<Optional<Promise>> begin() {
      return reach(0).thenCompose(_ -> kept.begin());
    }

    @Override
    public CompletableFuture<Void> write(Promise promise) {
      return reach(promise.term()).thenCompose(_ -> kept.write(promise));
    }

    private CompletableFuture<Void> reach(long term) {
      return CompletableFuture.runAsync(
          () -> {
            if (down || term > downAfterTerm) {
              failures.incrementAndGet();
              throw new IllegalStateException("the witness is down");
            }
          });
    }
  }
}
