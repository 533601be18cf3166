package latchkey.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures how long the whole process has stood still, so that a wait which ran out meanwhile can
 * begin again (P11). Any thread may ask.
 *
 * <p>The process stands still while a timer is overdue and nobody asks. So one thread that is stuck
 * makes no pause, as long as another keeps asking.
 */
public final class Pauses {
  /**
   * Two clocks, of which one runs at a time, and the pace of the last stops. Only differences
   * between readings of the clocks mean anything.
   *
   * @param burstMs how long the process has run since its last stop
   * @param lastBurstMs how long it ran before that stop
   * @param nextStopMs a guess, or 0 if the last stop came alone
   */
  public record Reading(
      long runningMs,
      long stillMs,
      long burstMs,
      long lastBurstMs,
      long lastStopMs,
      long nextStopMs) {
    /** Of a process that has never stood still. */
    public static Reading at(long runningMs) {
      return new Reading(runningMs, 0, LONG_MS, 0, 0, 0);
    }

    /** After running for so long, and then standing still for so long. */
    public Reading plus(long ranMs, long stopMs) {
      long burst = burstMs + ranMs;
      if (stopMs == 0) {
        return new Reading(runningMs + ranMs, stillMs, burst, lastBurstMs, lastStopMs, nextStopMs);
      }
      // One long pause just after a collection foretells no other.
      long next = burst > LONGEST_BURST_MS ? 0 : Math.min(stopMs, 2 * lastStopMs);
      return new Reading(runningMs + ranMs, stillMs + stopMs, 0, burst, stopMs, next);
    }

    public boolean hasJustWoken() {
      return burstMs < LONGEST_BURST_MS;
    }

    public boolean isInBursts() {
      return nextStopMs > 0 && hasJustWoken();
    }

    /**
     * After a long stop that foretells no other, how much is left of the moment that the process
     * can count on. Negative at any other time.
     */
    public long leftOfALoneWakeMs() {
      return lastStopMs >= 2 * PAUSE_MS && nextStopMs < PAUSE_MS ? WAKE_MS - burstMs : -1;
    }

    /** For bytes that came before others which have waited so long. They may have met a stop. */
    public long longestWaitMs(long waitedMs) {
      return burstMs > Math.max(waitedMs, LONGEST_BURST_MS)
          ? waitedMs
          : Math.max(waitedMs, burstMs + lastStopMs + IDLE_TICK_MS);
    }

    /** Whether the stops since then add up to enough that a wait deserves another try. */
    public boolean pausedSince(Reading earlier) {
      return stillMs - earlier.stillMs >= PAUSE_MS;
    }

    /** Whether no device still waits for what began then, however little the process has run. */
    public boolean isLongAfter(Reading earlier) {
      return runningMs - earlier.runningMs + stillMs - earlier.stillMs >= LONG_MS;
    }
  }

  /** A thread that waits for a decision must ask this often. */
  public static final long ASK_EVERY_MS = 25;

  private static final long IDLE_TICK_MS = 250;
  private static final long BURST_TICK_MS = 5;

  /** A process that has run for this long since its last stop no longer runs in bursts. */
  private static final long LONGEST_BURST_MS = 500;

  private static final long SHORTEST_STOP_MS = 50;

  /** Once a process has run for 100 ms, the answers that it owes must have left. */
  private static final long WAKE_MS = 70;

  /** Less leaves a command a second of its time. */
  private static final long PAUSE_MS = 500;

  /** Twice the manual's time-out for a device. */
  private static final long LONG_MS = 10_000;

  private final Loop loop;
  private final AtomicInteger watched = new AtomicInteger();
  private long expectedAtMs;
  private Reading last;

  public Pauses(Loop loop) {
    this.loop = loop;
    expectedAtMs = loop.monotonicMs();
    last = Reading.at(expectedAtMs);
    tick();
  }

  /** It includes a stop that is just ending. */
  public synchronized Reading read() {
    long nowMs = loop.monotonicMs();
    long overdueMs = nowMs - expectedAtMs;
    long stopMs = overdueMs >= SHORTEST_STOP_MS ? overdueMs : 0;
    expectedAtMs = Math.max(expectedAtMs, nowMs);
    last = last.plus(nowMs - last.stillMs() - last.runningMs() - stopMs, stopMs);
    return last;
  }

  /** Measures closely until this work ends. An idle process misses the start of each stop. */
  public <T> CompletableFuture<T> watchDuring(CompletableFuture<T> work) {
    watched.incrementAndGet();
    return work.whenComplete((_, _) -> watched.decrementAndGet());
  }

  private synchronized void tick() {
    long delayMs =
        read().hasJustWoken() ? BURST_TICK_MS : watched.get() > 0 ? ASK_EVERY_MS : IDLE_TICK_MS;
    expectedAtMs += delayMs;
    loop.schedule(delayMs, this::tick);
  }
}
