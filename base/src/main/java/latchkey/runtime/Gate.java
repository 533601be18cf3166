package latchkey.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Where requests wait, for a bounded time, until some state of the loop's suits them. */
public final class Gate {
  private static final int MAX_WAITING = 100_000;

  private final Loop loop;
  private final Set<Waiter> waiting = new LinkedHashSet<>();

  public Gate(Loop loop) {
    this.loop = loop;
  }

  /**
   * Completes with true once the condition holds, or with false at the time-out, or at once if too
   * many wait already. Call it on the loop.
   */
  public CompletableFuture<Boolean> await(BooleanSupplier condition, long timeoutMs) {
    boolean holds = condition.getAsBoolean();
    if (holds || timeoutMs <= 0 || waiting.size() >= MAX_WAITING) {
      return completedFuture(holds);
    }
    var waiter = new Waiter(condition, timeoutMs);
    waiting.add(waiter);
    return waiter.result;
  }

  /**
   * The same from any thread, for a condition that any may test. One that holds already costs no
   * trip to the loop.
   */
  public CompletableFuture<Boolean> awaitFromAnyThread(BooleanSupplier condition, long timeoutMs) {
    boolean holds = condition.getAsBoolean();
    if (holds || timeoutMs <= 0) {
      return completedFuture(holds);
    }
    long deadlineMs = loop.monotonicMs() + timeoutMs;
    return loop.call(() -> await(condition, deadlineMs - loop.monotonicMs()));
  }

  public boolean isAwaited() {
    return !waiting.isEmpty();
  }

  /** Call it whenever a condition may have come true. */
  public void recheck() {
    if (waiting.isEmpty()) {
      return;
    }
    for (Waiter waiter : List.copyOf(waiting)) {
      if (waiter.condition.getAsBoolean()) {
        waiter.timer.cancel();
        waiter.finish(true);
      }
    }
  }

  private final class Waiter {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    final BooleanSupplier condition;
    final Loop.Timer timer;

    Waiter(BooleanSupplier condition, long timeoutMs) {
      this.condition = condition;
      this.timer = loop.schedule(timeoutMs, () -> finish(condition.getAsBoolean()));
    }

    void finish(boolean held) {
      waiting.remove(this);
      result.complete(held);
    }
  }
}
