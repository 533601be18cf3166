package latchkey.tacacs;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import latchkey.runtime.Pauses;

/**
 * Settles one thread's decisions that do not come in time, because silence would let a command run.
 * The thread looks here in each turn, so no other is woken to set or cancel a timer.
 *
 * <p>A decision whose time went by in a pause of the process gets one more try. No try runs across
 * the least or the usual patience of a device.
 */
public final class Deadlines {
  /** No device gives up sooner. */
  static final long LEAST_PATIENCE_MS = 3000;

  /** The manual's time-out for every platform. */
  private static final long USUAL_PATIENCE_MS = 5000;

  /** A decision comes sooner, unless the server is stalled. */
  private static final long TRY_MS = 1800;

  private static final long WAY_BACK_MS = 200;
  private static final int LAST_TRY = Integer.MAX_VALUE;

  /** {@code pauses} is their count when the try began. */
  private record Awaited<T>(
      long arrivedMs,
      long dueMs,
      int pauses,
      CompletableFuture<T> decision,
      Supplier<T> otherwise) {
    Awaited<T> again(long nowMs) {
      return new Awaited<>(arrivedMs, endOfTry(arrivedMs, nowMs), LAST_TRY, decision, otherwise);
    }

    void settle() {
      if (!decision.isDone()) {
        decision.complete(otherwise.get());
      }
    }
  }

  private final IntSupplier pauses;
  private final Queue<Awaited<?>> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Awaited::dueMs));

  Deadlines(IntSupplier pauses) {
    this.pauses = pauses;
  }

  /** The pauses are counted before the clock is read, so that none falls between unnoticed. */
  <T> void add(Transport from, CompletableFuture<T> decision, Supplier<T> otherwise) {
    int pausesBefore = pauses.getAsInt();
    long nowMs = from.monotonicMs();
    long arrivedMs = nowMs - from.waitedMs();
    awaited.add(
        new Awaited<>(arrivedMs, endOfTry(arrivedMs, nowMs), pausesBefore, decision, otherwise));
  }

  /** Settles those that are due, and gives the time by which to call again. */
  long settle(long nowMs) {
    int pausesNow = awaited.isEmpty() ? 0 : pauses.getAsInt();
    for (Awaited<?> first = awaited.peek(); first != null; first = awaited.peek()) {
      if (first.dueMs() > nowMs && !first.decision().isDone()) {
        return Math.min(first.dueMs(), nowMs + Pauses.ASK_EVERY_MS);
      }
      awaited.remove();
      if (first.pauses() < pausesNow) {
        awaited.add(first.again(nowMs));
      } else {
        first.settle();
      }
    }
    return Long.MAX_VALUE;
  }

  private static long endOfTry(long arrivedMs, long nowMs) {
    long waitedMs = nowMs - arrivedMs;
    long leftMs = (waitedMs < LEAST_PATIENCE_MS ? LEAST_PATIENCE_MS : USUAL_PATIENCE_MS) - waitedMs;
    if (leftMs <= 0) {
      return nowMs + TRY_MS;
    }
    return nowMs + Math.min(TRY_MS, leftMs > WAY_BACK_MS ? leftMs - WAY_BACK_MS : leftMs / 2);
  }
}
