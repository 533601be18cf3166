package latchkey.tacacs;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Settles one thread's decisions that do not come in time. The thread looks here in each turn, so
 * no other is woken to set or cancel a timer.
 */
public final class Deadlines {
  private record Awaited<T>(long dueMs, CompletableFuture<T> decision, Supplier<T> otherwise) {
    void settle() {
      if (!decision.isDone()) {
        decision.complete(otherwise.get());
      }
    }
  }

  private final Queue<Awaited<?>> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Awaited::dueMs));

  <T> void add(long dueMs, CompletableFuture<T> decision, Supplier<T> otherwise) {
    awaited.add(new Awaited<>(dueMs, decision, otherwise));
  }

  /** Settles those that are due, and gives the time at which the next may be. */
  long settle(long nowMs) {
    for (Awaited<?> first = awaited.peek(); first != null; first = awaited.peek()) {
      if (first.dueMs() > nowMs && !first.decision().isDone()) {
        return first.dueMs();
      }
      awaited.remove().settle();
    }
    return Long.MAX_VALUE;
  }
}
