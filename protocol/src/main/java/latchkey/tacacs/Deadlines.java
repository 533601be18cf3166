package latchkey.tacacs;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import latchkey.runtime.Pauses;

/**
 * Settles one thread's decisions that do not come in time, because silence would let a command run.
 * The thread looks here in each turn, so no other is woken to set or cancel a timer.
 *
 * <p>No try runs across the least or the usual patience of a device. The one exception is a request
 * that has waited through a pause of the process, and that would be permitted but for the lease
 * which lapsed meanwhile. It gets time for a new lease, and under that lease a whole try.
 */
public final class Deadlines {
  /** No device gives up sooner. */
  static final long LEAST_PATIENCE_MS = 3000;

  /** The manual's time-out for every platform. */
  private static final long USUAL_PATIENCE_MS = 5000;

  /** A decision comes sooner, unless the server is stalled. */
  private static final long TRY_MS = 1800;

  /** Enough for a busy server that has just woken to get a lease. */
  private static final long TIME_FOR_A_LEASE_MS = 700;

  private static final long WAY_BACK_MS = 200;
  private static final int LAST_TRY = Integer.MAX_VALUE;

  /**
   * @param dueUnderALeaseMs no sooner than {@code dueMs}
   * @param pauses their count when the try began
   */
  private record Awaited<T>(
      long arrivedMs,
      long dueMs,
      long dueUnderALeaseMs,
      int pauses,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    Awaited<T> underALease() {
      return new Awaited<>(
          arrivedMs, dueUnderALeaseMs, dueUnderALeaseMs, pauses, decision, otherwise, seemsGood);
    }

    void settle() {
      if (!decision.isDone()) {
        decision.complete(otherwise.get());
      }
    }
  }

  private final IntSupplier pauses;
  private final BooleanSupplier leased;
  private final Queue<Awaited<?>> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Awaited::dueMs));
  private int pausesSeen;
  private boolean justWoke;
  private long countedAtMs = Long.MIN_VALUE / 2;
  private long wokeAtMs = Long.MIN_VALUE;

  Deadlines(IntSupplier pauses, BooleanSupplier leased) {
    this.leased = leased;
    this.pauses = pauses;
  }

  /** The pauses are counted before the clock is read, so that none falls between unnoticed. */
  <T> void add(
      Transport from,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    int pausesBefore = pauses.getAsInt();
    long nowMs = from.monotonicMs();
    note(pausesBefore, nowMs);
    begin(nowMs - from.waitedMs(), nowMs, pausesBefore, decision, otherwise, seemsGood);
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
        beginAgain(first, nowMs);
      } else if (first.dueUnderALeaseMs() > first.dueMs() && leased.getAsBoolean()) {
        awaited.add(first.underALease());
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

  private <T> void beginAgain(Awaited<T> held, long nowMs) {
    begin(held.arrivedMs(), nowMs, LAST_TRY, held.decision(), held.otherwise(), held.seemsGood());
  }

  private <T> void begin(
      long arrivedMs,
      long nowMs,
      int pausesNow,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    long dueMs = endWithinPatience(arrivedMs, nowMs);
    long leasedMs = dueMs;
    if (arrivedMs < wokeAtMs && seemsGood.getAsBoolean()) {
      dueMs = Math.max(dueMs, nowMs + TIME_FOR_A_LEASE_MS);
      leasedMs = nowMs + TRY_MS;
    }
    awaited.add(
        new Awaited<>(arrivedMs, dueMs, leasedMs, pausesNow, decision, otherwise, seemsGood));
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
