package latchkey.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Identity;
import latchkey.runtime.Loop;
import latchkey.server.Recorder;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupCommitTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop =
      new Network(scheduler, 80)
          .add(new Identity("s", Identity.Kind.SERVER, "west"), 0)
          .startProcess();
  private final List<List<String>> groups = new ArrayList<>();
  private final List<CompletableFuture<Void>> syncs = new ArrayList<>();

  @Test
  void whatArrivesDuringASyncSharesTheNextAndTheExcessIsRefusedAtOnce() {
    var commit = new Commit(3);
    var first = commit.submit("a", 1);
    scheduler.runFor(1);
    var second = commit.submit("b", 1);
    scheduler.runFor(5);
    commit.submit("c", 1);
    assertThat(commit.submit("d", 1)).isCompletedExceptionally();
    assertThat(groups).containsExactly(List.of("a"));
    assertThat(first).isNotDone();

    sync(0);
    assertThat(groups).containsExactly(List.of("a"), List.of("b", "c"));
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();
    sync(1);
    assertThat(second).isCompleted();
  }

  @Test
  void anItemThatNobodyWaitsForIsWrittenByItselfAndInOrder() {
    var commit = new Commit(4);
    commit.add("alone", 1);
    scheduler.runFor(Haste.NOTED.patienceMs / 2);
    assertThat(groups).isEmpty();
    scheduler.runFor(Haste.NOTED.patienceMs);
    sync(0);
    commit.add("a", 1);
    commit.submit("b", 1);
    scheduler.runFor(1);
    assertThat(groups).containsExactly(List.of("alone"), List.of("a", "b"));
  }

  @Test
  void aDepositedItemSharesTheSyncOfTheNextThatIsAwaited() {
    var commit = new Commit(4);
    var deposited = commit.submit("login", 1, Haste.DEPOSITED);
    scheduler.runFor(150);
    assertThat(groups).isEmpty();

    commit.submit("start", 1, Haste.AWAITED);
    scheduler.runFor(1);
    sync(0);

    assertThat(groups).containsExactly(List.of("login", "start"));
    assertThat(deposited).isCompleted();
  }

  @Test
  void aDepositedItemGoesAloneInTheEndAndHoldsUpNoNote() {
    var commit = new Commit(4);
    commit.submit("alone", 1, Haste.DEPOSITED);
    scheduler.runFor(Haste.DEPOSITED.patienceMs + 1);
    sync(0);

    commit.submit("mint", 1, Haste.DEPOSITED);
    scheduler.runFor(5);
    commit.add("denial", 1);
    scheduler.runFor(Haste.NOTED.patienceMs + 1);

    assertThat(groups).containsExactly(List.of("alone"), List.of("mint", "denial"));
  }

  @Test
  void manyDepositedItemsAreWorthASync() {
    var commit = new Commit(Long.MAX_VALUE);
    for (int item = 0; item < GroupCommit.CROWD_BYTES / 320; item++) {
      commit.submit("mint", 320, Haste.DEPOSITED);
    }
    scheduler.runFor(1);

    assertThat(groups).hasSize(1);
  }

  @Test
  void aSteadyTrickleSharesSyncsEvenOnADiskThatTakesNoTime() {
    var commit = new Commit(1000);
    for (int ms = 0; ms < 90; ms++) {
      commit.submit("a", 1, Haste.AWAITED);
      commit.submit("b", 1, Haste.AWAITED);
      scheduler.runFor(1);
      syncs.forEach(sync -> sync.complete(null));
    }

    assertThat(groups).hasSizeBetween(30, 31);
  }

  @Test
  void aHungGroupHoldsUpLaterOnesOnlyBriefly() {
    var commit = new Commit(4);
    commit.submit("hangs", 1);
    scheduler.runFor(1);
    var later = commit.submit("later", 1);
    scheduler.runFor(270);
    sync(1);
    assertThat(later).isCompleted();
  }

  @Test
  void whatArrivesBehindASlowGroupMakesOneGroup() {
    var commit = new Commit(100);
    for (String item : List.of("slow", "a", "b", "c")) {
      commit.submit(item, 1);
      scheduler.runFor(2 * Haste.NOTED.patienceMs);
    }
    sync(0);
    assertThat(groups).containsExactly(List.of("slow"), List.of("a", "b", "c"));
  }

  @Test
  void aFailedWriteFailsItsGroupOnly() {
    var commit = new Commit(2);
    var failed = commit.submit("too much", 1);
    scheduler.runFor(1);
    var next = commit.submit("fits", 1);
    syncs.getFirst().completeExceptionally(new IOException("No space left on device"));
    scheduler.runFor(1);
    sync(1);
    assertThatThrownBy(failed::join).hasMessageContaining("No space");
    assertThat(next).isCompleted();
    assertThat(commit.lost()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 25", "true, 275"})
  void whateverTheSizesAndDelaysEveryItemIsWrittenOnceInOrderAndSoon(boolean hangs, int limitMs) {
    var commit = new Commit(Long.MAX_VALUE);
    var sent = new ArrayList<String>();
    for (int step = 0; step < 3000; step++) {
      long bytes = scheduler.oneIn(4) ? 700_000 : 1;
      sent.add("#" + step);
      if (scheduler.oneIn(2)) {
        commit.submit(sent.getLast(), bytes);
      } else {
        commit.add(sent.getLast(), bytes);
      }
      if (scheduler.oneIn(3)) {
        syncs.forEach(sync -> sync.complete(null));
      }
      if (scheduler.oneIn(3)) {
        scheduler.runFor(scheduler.between(0, 8));
      }
      if (scheduler.oneIn(20)) {
        for (int ms = 0; ms < limitMs; ms++) {
          if (!hangs) {
            syncs.forEach(sync -> sync.complete(null));
          }
          scheduler.runFor(1);
        }
        assertThat(groups.stream().flatMap(List::stream).toList()).isEqualTo(sent);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 5", "30, 30"})
  void groupsThatTakeNoLongerThanTheyMustAreNotSpacedOut(long quickestMs, long usualMs) {
    var commit = afterGroupsThatTook(quickestMs, usualMs);
    commit.submit("a", 1, Haste.AWAITED);
    scheduler.runFor(1);
    assertThat(groups).containsExactly(List.of("a"));
  }

  @Test
  void afterGroupsThatQueuedTheNextWaitsForCompany() {
    var commit = afterGroupsThatTook(2, 40);
    for (String item : List.of("a", "b", "c")) {
      commit.submit(item, 1, Haste.AWAITED);
      scheduler.runFor(50);
    }
    assertThat(groups).isEmpty();
    scheduler.runFor(15);
    assertThat(groups).containsExactly(List.of("a", "b", "c"));
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 64"})
  void butNotIfItIsUrgentOrAmple(boolean urgent, int items) {
    var commit = afterGroupsThatTook(2, 40);
    for (int item = 0; item < items; item++) {
      commit.submit("a", 320, urgent ? Haste.URGENT : Haste.AWAITED);
    }
    scheduler.runFor(1);
    assertThat(groups).singleElement().satisfies(group -> assertThat(group).hasSize(items));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 30"})
  void aDiskThatBecomesSlowerAddsOnlyItsOwnDelay(int senders, int jitterMs) {
    var commit = afterGroupsThatTook(1, 1);
    syncs.clear();
    long addedMs = 0;
    for (int group = 0; group < 100; group++) {
      for (int sender = 0; sender < senders; sender++) {
        commit.submit("pasted", 1, Haste.AWAITED);
      }
      for (scheduler.runFor(1); syncs.size() == group; scheduler.runFor(1)) {
        addedMs += group >= 2 * Spacing.RECENT_GROUPS ? 1 : 0;
      }
      scheduler.runFor(10 + scheduler.between(0, jitterMs + 1));
      sync(group);
    }
    assertThat(addedMs).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 480, 1000", "2, 18, 22"})
  void inACrowdSendersShareTheirGroupsButALoneOneNeverWaits(int senders, int least, int most) {
    var commit = new Commit(Long.MAX_VALUE);
    commit.all.joinACrowd();
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int ms = 0; ms < 1000; ms++) {
      for (int sender = last.isDone() ? 0 : senders; sender < senders; sender++) {
        last = commit.submit("a", 1, Haste.AWAITED);
      }
      scheduler.runFor(1);
      syncs.forEach(sync -> sync.complete(null));
    }
    assertThat(groups).hasSizeBetween(least, most);
  }

  @Test
  void eachInboxKeepsItsOrderAndHearsOnItsOwnExecutor() {
    var commit = new Commit(Long.MAX_VALUE);
    var tasks = new ArrayList<Runnable>();
    var heard = new ArrayList<Long>();
    Inbox own = commit.all.openInbox(tasks::add);
    for (long tag = 0; tag < 3; tag++) {
      commit.all.add(own, draft("own" + tag), Haste.AWAITED, false, (it, _) -> heard.add(it), tag);
      commit.submit("common" + tag, 1);
    }
    scheduler.runFor(1);
    sync(0);

    assertThat(groups)
        .containsExactly(List.of("common0", "common1", "common2", "own0", "own1", "own2"));
    assertThat(heard).isEmpty();
    assertThat(tasks).singleElement().satisfies(Runnable::run);
    assertThat(heard).containsExactly(0L, 1L, 2L);
  }

  /** Returns just as the last of them has ended. The first had two senders. */
  private Commit afterGroupsThatTook(long firstMs, long usualMs) {
    var commit = new Commit(Long.MAX_VALUE);
    for (int group = 0; group < Spacing.RECENT_GROUPS; group++) {
      for (int sender = 0; sender < (group == 0 ? 2 : 1); sender++) {
        commit.submit("earlier", 1);
      }
      scheduler.runFor(group == 0 ? firstMs : usualMs);
      sync(group);
    }
    groups.clear();
    return commit;
  }

  private void sync(int group) {
    syncs.get(group).complete(null);
    scheduler.runFor(1);
  }

  private CompletableFuture<Void> write(List<Tray> group) {
    var events = new ArrayList<String>();
    group.forEach(tray -> tray.read((_, event, _, _, _) -> events.add(event)));
    groups.add(events);
    syncs.add(new CompletableFuture<>());
    return syncs.getLast();
  }

  private static Draft draft(String event) {
    var draft = new Draft("s", Platforms.NONE, 0);
    draft.begin(0, event, null);
    return draft;
  }

  /** Takes items of any stated size, each as the event of a record. */
  private final class Commit {
    final GroupCommit all;
    final Inbox inbox;

    Commit(long maxBytes) {
      all = new GroupCommit(loop, GroupCommitTest.this::write, maxBytes);
      inbox = all.openInbox(Runnable::run);
    }

    CompletableFuture<Void> submit(String item, long bytes) {
      return submit(item, bytes, Haste.URGENT);
    }

    CompletableFuture<Void> submit(String item, long bytes, Haste haste) {
      var answer = new CompletableFuture<Void>();
      Recorder.Waiter waiter =
          (_, kept) -> {
            var _ =
                kept
                    ? answer.complete(null)
                    : answer.completeExceptionally(new IOException(all.trouble()));
          };
      if (!all.addUnwritten(inbox, () -> draft(item), bytes, haste, false, waiter)) {
        waiter.settled(0, false);
      }
      return answer;
    }

    void add(String item, long bytes) {
      all.addUnwritten(inbox, () -> draft(item), bytes, Haste.NOTED, false, null);
    }

    long lost() {
      return all.lost();
    }
  }
}
