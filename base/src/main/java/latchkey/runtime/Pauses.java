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
  /** Two clocks, of which one runs at a time. Only differences between readings mean anything. */
  public record Reading(long runningMs, long stillMs) {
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
  private static final long SHORTEST_STOP_MS = 50;

  /** Less leaves a command a second of its time. */
  private static final long PAUSE_MS = 500;

  /** Twice the manual's time-out for a device. */
  private static final long LONG_MS = 10_000;

  private final Loop loop;
  private final AtomicInteger watched = new AtomicInteger();
  private long expectedAtMs;
  private long stillMs;

  public Pauses(Loop loop) {
    this.loop = loop;
    expectedAtMs = loop.monotonicMs();
    tick();
  }

  /** It includes a stop that is just ending. */
  public synchronized Reading read() {
    long nowMs = loop.monotonicMs();
    long overdueMs = nowMs - expectedAtMs;
    stillMs += overdueMs >= SHORTEST_STOP_MS ? overdueMs : 0;
    expectedAtMs = Math.max(expectedAtMs, nowMs);
    return new Reading(nowMs - stillMs, stillMs);
  }

  /** Measures closely until this work ends. An idle process misses the start of each stop. */
  public <T> CompletableFuture<T> watchDuring(CompletableFuture<T> work) {
    watched.incrementAndGet();
    return work.whenComplete((_, _) -> watched.decrementAndGet());
  }

  private synchronized void tick() {
    long delayMs = watched.get() > 0 ? ASK_EVERY_MS : IDLE_TICK_MS;
    read();
    expectedAtMs += delayMs;
    loop.schedule(delayMs, this::tick);
  }
}
