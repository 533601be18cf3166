package latchkey.linux;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StartTurnTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Duration BRIEF = Duration.ofMillis(20);

  private final String prefix = "latchkey-test-" + UUID.randomUUID();

  @Test
  void manyStartsAllGetATurnAndNoMoreAtOnceThanThereAreCpus() {
    var inside = new AtomicInteger();
    Runnable start =
        () -> {
          try (var turn = StartTurn.await(prefix, new int[] {0, 1, 2}, LONG)) {
            assertThat(turn.isHeld()).isTrue();
            assertThat(inside.incrementAndGet()).isLessThanOrEqualTo(3);
            LockSupport.parkNanos(3_000_000);
            inside.decrementAndGet();
          }
        };

    assertThat(together(40, start)).succeedsWithin(LONG.dividedBy(2));
  }

  @Test
  void aStuckHolderStopsNoStartAndHoldsNoOtherCpusTurn() {
    try (var stuck = StartTurn.await(prefix, new int[] {0}, LONG);
        var behind = StartTurn.await(prefix, new int[] {0}, BRIEF);
        var beside = StartTurn.await(prefix, new int[] {0, 1}, BRIEF)) {
      assertThat(stuck.isHeld()).isTrue();
      assertThat(behind.isHeld()).isFalse();
      assertThat(beside.isHeld()).isTrue();
    }
  }

  @Test
  void nobodyGoesOnWaitingForAStuckHolderWhileAnotherTurnIsFree() {
    try (var _ = StartTurn.await(prefix, new int[] {0}, LONG)) {
      Runnable start =
          () -> {
            try (var _ = StartTurn.await(prefix, new int[] {0, 1}, LONG)) {
              LockSupport.parkNanos(20_000_000);
            }
          };

      assertThat(together(8, start)).succeedsWithin(LONG.dividedBy(2));
    }
  }

  @Test
  void aSlowHolderThatShowsLifeIsWaitedFor() {
    Duration patience = Duration.ofMillis(700);
    CompletableFuture<Void> next;
    try (var slow = StartTurn.await(prefix, new int[] {0}, LONG)) {
      next =
          together(
              1,
              () -> {
                try (var turn = StartTurn.await(prefix, new int[] {0}, patience)) {
                  assertThat(turn.isHeld()).isTrue();
                }
              });
      for (int step = 0; step < 20; step++) {
        LockSupport.parkNanos(50_000_000);
        slow.showLife();
      }
    }
    assertThat(next).succeedsWithin(LONG);
  }

  @Test
  void aLullComesOnlyWithAFreeTurnAndLeavesItFree() throws InterruptedException {
    try (var _ = StartTurn.await(prefix, new int[] {0}, LONG)) {
      assertThat(StartTurn.awaitALull(prefix, new int[] {0}, BRIEF)).isFalse();
      assertThat(StartTurn.awaitALull(prefix, new int[] {0, 1}, LONG)).isTrue();
      try (var next = StartTurn.await(prefix, new int[] {1}, BRIEF)) {
        assertThat(next.isHeld()).isTrue();
      }
    }
  }

  private static CompletableFuture<Void> together(int count, Runnable start) {
    return CompletableFuture.allOf(
        Stream.generate(() -> runAsync(start, Thread.ofPlatform()::start))
            .limit(count)
            .toArray(CompletableFuture<?>[]::new));
  }

  @Test
  void thisProcessHasSomeCpus() {
    assertThat(Cpus.allowed()).isNotEmpty();
  }
}
