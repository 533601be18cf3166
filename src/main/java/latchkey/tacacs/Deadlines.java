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
 * the least or the usual patience of a device, unless a pause has left it too short for a decision.
 * That request then fares as it would have if the pause had been a moment longer.
 */
public final class Deadlines {
  /** No device gives up sooner. */
  static final long LEAST_PATIENCE_MS = 3000;

  /** The manual's time-out for every platform. */
  private static final long USUAL_PATIENCE_MS = 5000;

  /** A decision comes sooner, unless the server is stalled. */
  private static final long TRY_MS = 1800;

  /** Enough for a server that has just woken to get a lease and to ask a shard. */
  private static final long LEAST_TRY_AFTER_A_PAUSE_MS = 400;

  private static final long WAY_BACK_MS = 200;
  private static final int LAST_TRY = Integer.MAX_VALUE;

  /** {@code pauses} is their count when the try began. */
  private record Awaited<T>(
      long arrivedMs,
      long dueMs,
      int pauses,
      CompletableFuture<T> decision,
      Supplier<T> otherwise) {
    Awaited<T> again(long untilMs) {
      return new Awaited<>(arrivedMs, untilMs, LAST_TRY, decision, otherwise);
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
  private int pausesSeen;
  private boolean justWoke;
  private long countedAtMs = Long.MIN_VALUE / 2;
  private long wokeAtMs = Long.MIN_VALUE;

  Deadlines(IntSupplier pauses) {
    this.pauses = pauses;
  }

  /** The pauses are counted before the clock is read, so that none falls between unnoticed. */
  <T> void add(Transport from, CompletableFuture<T> decision, Supplier<T> otherwise) {
    int pausesBefore = pauses.getAsInt();
    long nowMs = from.monotonicMs();
    note(pausesBefore, nowMs);
    long arrivedMs = nowMs - from.waitedMs();
    awaited.add(
        new Awaited<>(arrivedMs, endOfTry(arrivedMs, nowMs), pausesBefore, decision, otherwise));
  }

  /** Settles those that are due, and gives the time by which to call again. */
  long settle(long nowMs) {
    if (!awaited.isEmpty() || nowMs - countedAtMs >= Pauses.ASK_EVERY_MS) {
      note(pauses.getAsInt(), nowMs);
    }
    for (Awaited<?> first = awaited.peek(); first != null; first = awaited.peek()) {
      if (first.dueMs() > nowMs && !first.decision().isDone()) {
        return Math.min(first.dueMs(), nowMs + Pauses.ASK_EVERY_MS);
      }
      awaited.remove();
      if (first.pauses() < pausesSeen) {
        awaited.add(first.again(endOfTry(first.arrivedMs(), nowMs)));
      } else {
        first.settle();
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * A pause may fall between the caller's clock and this count, so the next call dates it again.
   */
  private void note(int pausesNow, long nowMs) {
    boolean woke = pausesNow != pausesSeen;
    wokeAtMs = woke || justWoke ? nowMs : wokeAtMs;
    justWoke = woke;
    pausesSeen = pausesNow;
    countedAtMs = nowMs;
  }

  private long endOfTry(long arrivedMs, long nowMs) {
    long leastMs = arrivedMs < wokeAtMs ? LEAST_TRY_AFTER_A_PAUSE_MS : 0;
    return Math.max(nowMs + leastMs, endWithinPatience(arrivedMs, nowMs));
  }

  private static long endWithinPatience(long arrivedMs, long nowMs) {
    long waitedMs = nowMs - arrivedMs;
    long leftMs = (waitedMs < LEAST_PATIENCE_MS ? LEAST_PATIENCE_MS : USUAL_PATIENCE_MS) - waitedMs;
    if (leftMs <= 0) {
      return nowMs + TRY_MS;
    }
    return nowMs + Math.min(TRY_MS, leftMs > WAY_BACK_MS ? leftMs - WAY_BACK_MS : leftMs / 2);
  }
}
