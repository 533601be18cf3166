package latchkey.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupCommitTest {
  private final BlockingQueue<List<String>> groups = new LinkedBlockingQueue<>();
  private final Semaphore syncs = new Semaphore(0);

  @Test
  void whatArrivesDuringASyncSharesTheNextAndTheExcessIsRefusedAtOnce() throws Exception {
    try (var commit = new GroupCommit<String>(this::write, 3)) {
      var first = commit.submit("a", 1);
      assertThat(groups.take()).containsExactly("a");
      var second = commit.submit("b", 1);
      commit.submit("c", 1);
      assertThat(commit.submit("d", 1)).isCompletedExceptionally();
      assertThat(first).isNotDone();

      syncs.release();
      assertThat(groups.take()).containsExactly("b", "c");
      assertThat(first).isCompleted();
      assertThat(second).isNotDone();
      syncs.release();
      second.join();
    }
  }

  @Test
  void anItemThatNobodyWaitsForIsWrittenByItselfAndInOrder() throws Exception {
    syncs.release(4);
    try (var commit = new GroupCommit<String>(this::write, 4)) {
      commit.add("alone", 1);
      assertThat(groups.take()).containsExactly("alone");

      commit.add("a", 1);
      commit.submit("b", 1).join();
      commit.add("last", 1);
    }
    assertThat(groups.stream().flatMap(List::stream)).containsExactly("a", "b", "last");
  }

  @Test
  void aFailedWriteFailsItsGroupOnly() {
    syncs.release(2);
    try (var commit = new GroupCommit<String>(this::write, 2)) {
      assertThatThrownBy(commit.submit("too much", 1)::join).hasMessageContaining("No space");
      assertThat(commit.submit("fits", 1).join()).isNull();
      assertThat(commit.lost()).isEqualTo(1);
    }
  }

  private CompletableFuture<Void> write(List<String> group) {
    groups.add(group);
    syncs.acquireUninterruptibly();
    return group.contains("too much")
        ? CompletableFuture.failedFuture(new IOException("No space left on device"))
        : CompletableFuture.completedFuture(null);
  }
}
