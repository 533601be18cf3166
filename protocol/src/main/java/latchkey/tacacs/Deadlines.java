package latchkey.tacacs;

import java.util.Comparator;
import java.util.List;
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
 * <p>Each request is settled before its device may give up. The one exception is a request that
 * nothing known speaks against, while the process has had no time to ask about it.
 */
public final class Deadlines {
  /** No device gives up sooner. */
  static final long LEAST_PATIENCE_MS = 3000;

  /** The manual's time-out for every platform. */
  private static final long USUAL_PATIENCE_MS = 5000;

  /** Of running time. A decision comes sooner, unless the server is stalled. */
  private static final long TRY_MS = 1800;

  /** Once the process has run for so long since a request arrived, it owes an answer in time. */
  private static final long TIME_TO_ASK_MS = 100;

  private static final long WAY_BACK_MS = 200;

  /** A burst may end this much sooner than the last one did. */
  private static final long BURST_SLACK_MS = 50;

  /**
   * It arrived between the two times.
   *
   * @param ranFromMs when it arrived, by the clock that counts no stops
   */
  private record Request<T>(
      long earliestMs,
      long latestMs,
      long ranFromMs,
      Pauses.Reading whenRead,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    void settle() {
      decision.complete(otherwise.get());
    }
  }

  /** Its answer must leave by {@code endMs} to be there by {@code givesUpMs}. */
  private record Wait(Request<?> request, long givesUpMs, long endMs, long lookAtMs) {
    static Wait afresh(Request<?> request, long nowMs) {
      return new Wait(request, nowMs, nowMs, nowMs);
    }
  }

  private final Supplier<Pauses.Reading> pauses;
  private final BooleanSupplier leased;
  private final Queue<Wait> waits = new PriorityQueue<>(Comparator.comparingLong(Wait::lookAtMs));
  private long stillMs;

  Deadlines(Supplier<Pauses.Reading> pauses, BooleanSupplier leased) {
    this.leased = leased;
    this.pauses = pauses;
  }

  /**
   * The kernel dates only a socket's newest bytes.
   *
   * @param isNewest whether the request ends with those
   */
  <T> void add(
      Transport from,
      boolean isNewest,
      CompletableFuture<T> decision,
      Supplier<T> otherwise,
      BooleanSupplier seemsGood) {
    // The pauses are read before the clock, so that none falls between unnoticed.
    Pauses.Reading reading = pauses.get();
    long nowMs = from.monotonicMs();
    long waitedMs = from.waitedMs();
    long earliestMs = Math.max(from.emptyAtMs(), nowMs - reading.longestWaitMs(waitedMs));
    var request =
        new Request<>(
            isNewest ? nowMs - waitedMs : Math.min(earliestMs, nowMs - waitedMs),
            nowMs - waitedMs,
            reading.runningMs() - Math.min(waitedMs, reading.burstMs()),
            reading,
            decision,
            otherwise,
            seemsGood);
    stillMs = waits.isEmpty() ? reading.stillMs() : stillMs;
    waits.add(next(Wait.afresh(request, nowMs), reading, nowMs));
  }

  /** Settles those that are due, and gives the time by which to call again. */
  long settle(long nowMs) {
    if (waits.isEmpty()) {
      return Long.MAX_VALUE;
    }
    Pauses.Reading reading = pauses.get();
    if (reading.stillMs() != stillMs) {
      stillMs = reading.stillMs();
      List<Wait> all = List.copyOf(waits);
      waits.clear();
      all.forEach(wait -> look(Wait.afresh(wait.request(), nowMs), reading, nowMs));
    }
    for (Wait first = waits.peek(); first != null; first = waits.peek()) {
      if (!first.request().decision().isDone() && first.lookAtMs() > nowMs) {
        return Math.min(first.lookAtMs(), nowMs + Pauses.ASK_EVERY_MS);
      }
      look(waits.remove(), reading, nowMs);
    }
    return Long.MAX_VALUE;
  }

  private void look(Wait wait, Pauses.Reading reading, long nowMs) {
    if (wait.request().decision().isDone()) {
      return;
    }
    Wait next = next(wait, reading, nowMs);
    if (next.lookAtMs() > nowMs) {
      waits.add(next);
    } else {
      wait.request().settle();
    }
  }

  private Wait next(Wait last, Pauses.Reading reading, long nowMs) {
    Request<?> request = last.request();
    long ranMs = reading.runningMs() - request.ranFromMs();
    long givesUpMs = nextToGiveUp(request.earliestMs(), nowMs);
    long endMs = givesUpMs == last.givesUpMs() ? last.endMs() : lastSafeMoment(givesUpMs, nowMs);
    long leftMs =
        Math.min(
            TRY_MS - (reading.runningMs() - request.whenRead().runningMs()),
            beforeAStop(endMs - nowMs, reading));
    if (mayGiveUpAtAnyMoment(request, nowMs)) {
      leftMs = Math.min(leftMs, TIME_TO_ASK_MS - ranMs);
    }
    if (leftMs <= 0 && ranMs < TIME_TO_ASK_MS && request.seemsGood().getAsBoolean()) {
      leftMs = Math.min(TIME_TO_ASK_MS - ranMs, Pauses.ASK_EVERY_MS); // A mark may come.
    }
    return new Wait(request, givesUpMs, endMs, nowMs + leftMs);
  }

  private static boolean mayGiveUpAtAnyMoment(Request<?> request, long nowMs) {
    return patienceAt(nowMs - request.earliestMs()) != patienceAt(nowMs - request.latestMs());
  }

  private static long nextToGiveUp(long arrivedMs, long nowMs) {
    return arrivedMs + patienceAt(nowMs - arrivedMs);
  }

  /** The least that a device may have if it is still waiting after so long. */
  private static long patienceAt(long waitedMs) {
    return waitedMs < LEAST_PATIENCE_MS
        ? LEAST_PATIENCE_MS
        : waitedMs < USUAL_PATIENCE_MS ? USUAL_PATIENCE_MS : Integer.MAX_VALUE;
  }

  private static long lastSafeMoment(long givesUpMs, long nowMs) {
    long leftMs = givesUpMs - nowMs;
    return nowMs + (leftMs > WAY_BACK_MS ? leftMs - WAY_BACK_MS : leftMs / 2);
  }

  /** So much of this time is safe to use, if the process runs in bursts. */
  private long beforeAStop(long usableMs, Pauses.Reading reading) {
    if (!reading.isInBursts()) {
      return usableMs;
    }
    long restMs = Math.max(0, reading.lastBurstMs() - reading.burstMs());
    // A collection can take a whole burst. Only under a lease is a decision near enough for that
    // risk.
    long stopsMs = reading.nextStopMs() * (leased.getAsBoolean() ? 1 : 2);
    return restMs + stopsMs <= usableMs ? usableMs : Math.min(usableMs, restMs - BURST_SLACK_MS);
  }
}
