package latchkey.tacacs;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import latchkey.runtime.Pauses;

/**
 * Settles one thread's decisions that do not come in time, because silence would let a command run.
 * The thread looks here in each turn, so no other is woken to set or cancel a timer.
 *
 * <p>No try runs across the least or the usual patience of a device. The one exception is a request
 * that has waited while the process stood still, and that nothing known speaks against. It gets
 * time for a new lease, and under that lease a whole try. Both count only while the process runs,
 * so to such a request a server that hardly runs is like a dead one.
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

  private record Request<T>(
      long arrivedMs,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    void settle() {
      decision.complete(otherwise.get());
    }
  }

  private record Try(Request<?> request, Pauses.Reading began, boolean isLast, long dueMs) {}

  private final Supplier<Pauses.Reading> pauses;
  private final BooleanSupplier leased;
  private final Queue<Try> tries = new PriorityQueue<>(Comparator.comparingLong(Try::dueMs));
  private final Stops stops = new Stops();

  Deadlines(Supplier<Pauses.Reading> pauses, BooleanSupplier leased) {
    this.leased = leased;
    this.pauses = pauses;
  }

  /** The pauses are read before the clock, so that none falls between unnoticed. */
  <T> void add(
      Transport from,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    Pauses.Reading reading = pauses.get();
    long nowMs = from.monotonicMs();
    stops.note(reading, nowMs);
    var request = new Request<>(nowMs - from.waitedMs(), decision, otherwise, seemsGood);
    tries.add(new Try(request, reading, false, endWithinPatience(request, nowMs)));
  }

  /** Settles those that are due, and gives the time by which to call again. */
  long settle(long nowMs) {
    if (tries.isEmpty() && stops.isFresh(nowMs)) {
      return Long.MAX_VALUE;
    }
    Pauses.Reading reading = pauses.get();
    stops.note(reading, nowMs);
    for (Try first = tries.peek(); first != null; first = tries.peek()) {
      boolean isOpen = !first.request().decision().isDone();
      if (isOpen && first.dueMs() > nowMs) {
        return Math.min(first.dueMs(), nowMs + Pauses.ASK_EVERY_MS);
      }
      tries.remove();
      if (isOpen) {
        prolongOrSettle(first, reading, nowMs);
      }
    }
    return Long.MAX_VALUE;
  }

  /** One that is prolonged comes up again before its device may give up, as a mark may come. */
  private void prolongOrSettle(Try due, Pauses.Reading reading, long nowMs) {
    Request<?> request = due.request();
    long endMs = endWithinPatience(request, nowMs);
    if (!due.isLast() && reading.pausedSince(due.began())) {
      tries.add(new Try(request, reading, true, endMs));
      return;
    }
    long ranMs = reading.runningMs() - due.began().runningMs();
    long owedMs = (leased.getAsBoolean() ? TRY_MS : TIME_FOR_A_LEASE_MS) - ranMs;
    if (owedMs > 0
        && stops.mayHoldUp(request.arrivedMs())
        && !reading.isLongAfter(due.began())
        && request.seemsGood().getAsBoolean()) {
      tries.add(
          new Try(
              request, due.began(), due.isLast(), Math.clamp(endMs, nowMs + 1, nowMs + owedMs)));
    } else {
      request.settle();
    }
  }

  private long endWithinPatience(Request<?> request, long nowMs) {
    long waitedMs = nowMs - request.arrivedMs();
    long leftMs = (waitedMs < LEAST_PATIENCE_MS ? LEAST_PATIENCE_MS : USUAL_PATIENCE_MS) - waitedMs;
    if (leftMs <= 0) {
      return nowMs + TRY_MS;
    }
    long usableMs = leftMs > WAY_BACK_MS ? leftMs - WAY_BACK_MS : leftMs / 2;
    // A collection can take a whole burst. Only under a lease is a decision near enough to risk
    // that.
    int stopsAhead = leased.getAsBoolean() ? 1 : 2;
    return nowMs + Math.clamp(usableMs - stops.nextMayLastMs(stopsAhead), 0, TRY_MS);
  }
}
