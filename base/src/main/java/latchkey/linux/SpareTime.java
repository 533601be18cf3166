package latchkey.linux;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Computes on threads that get only {@linkplain Priority#idle idle} CPUs, as long as there are any.
 * On a full machine those would starve, so then the caller computes for itself.
 */
public final class SpareTime {
  /** After a miss, callers do not wait again for this many times the patience. */
  private static final int REST = 20;

  private final Executor idleThreads;
  private final long patienceNs;
  private volatile long tryAgainAtNs = System.nanoTime();

  public SpareTime(Executor idleThreads, Duration patience) {
    this.idleThreads = idleThreads;
    this.patienceNs = patience.toNanos();
  }

  /** The work may run twice, and both at once. */
  public <T> T compute(Supplier<T> work) {
    if (System.nanoTime() - tryAgainAtNs >= 0) {
      CompletableFuture<T> result = CompletableFuture.supplyAsync(work, idleThreads);
      try {
        return result.get(patienceNs, NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        result.cancel(false);
        tryAgainAtNs = System.nanoTime() + REST * patienceNs;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return work.get();
  }
}
