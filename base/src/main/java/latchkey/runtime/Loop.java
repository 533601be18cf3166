package latchkey.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * One thread of control with its clocks. Tasks run one at a time, in the order given.
 *
 * <p>Every method may be called from any thread.
 */
public interface Loop extends Executor {
  /** Milliseconds on a clock that never jumps and keeps counting while the process is paused. */
  long monotonicMs();

  /** This machine's idea of Unix time. It may be wrong, and may jump either way. */
  long wallMs();

  /** Runs the task on the loop, no sooner than the delay from now. */
  Timer schedule(long delayMs, Runnable task);

  /** Runs the task again and again, with this much time between runs. */
  default void every(long periodMs, Runnable task) {
    schedule(
        periodMs,
        () -> {
          every(periodMs, task);
          task.run();
        });
  }

  /** Starts asynchronous work on the loop. What it throws fails the result. */
  default <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, this).thenCompose(result -> result);
  }

  /** Completes on the loop, after this delay. */
  default CompletableFuture<Void> after(long delayMs) {
    var due = new CompletableFuture<Void>();
    schedule(delayMs, () -> due.complete(null));
    return due;
  }

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
