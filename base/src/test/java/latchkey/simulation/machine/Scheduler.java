package latchkey.simulation.machine;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The true time, the one thread and the one source of chance. Work takes no time. */
public final class Scheduler {
  private static final long START_WALL_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  /** One queue for each of the next milliseconds. A later event goes round more than once. */
  private static final int SLOTS = 4096;

  private final List<ArrayDeque<Runnable>> wheel =
      Stream.generate(() -> new ArrayDeque<Runnable>(4)).limit(SLOTS).toList();
  private final RandomGenerator random;
  private long nowMs;
  private long fingerprint;
  private Throwable failure;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Since the start of the run. */
  public long nowMs() {
    return nowMs;
  }

  /** What a correct clock shows. */
  public long wallMs() {
    return START_WALL_MS + nowMs;
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each order of magnitude in the range is as likely as any other. */
  public long between(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public void after(long delayMs, Runnable event) {
    if (delayMs < SLOTS) {
      slot(nowMs + Math.max(0, delayMs)).add(event);
    } else {
      after(SLOTS - 1, () -> after(delayMs - (SLOTS - 1), event));
    }
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Stops between two events once the condition holds, and says whether it did in time. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long endMs = nowMs + limitMs;
    while (!condition.getAsBoolean()) {
      Runnable event = slot(nowMs).poll();
      if (event != null) {
        event.run();
        throwIfFailed();
      } else if (nowMs < endMs) {
        nowMs++;
      } else {
        return false;
      }
    }
    return true;
  }

  /** Ends the run after this event, from a place where a future would swallow an exception. */
  public void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
  }

  /** Two runs have the same fingerprint only if they noted the same things at the same times. */
  public long fingerprint() {
    return fingerprint;
  }

  void note(long fact) {
    fingerprint = (fingerprint * 31 + nowMs) * 0x9e3779b97f4a7c15L + fact;
  }

  private void throwIfFailed() {
    if (failure instanceof AssertionError violation) {
      throw violation;
    } else if (failure != null) {
      throw new AssertionError("a process failed: " + failure, failure);
    }
  }

  private ArrayDeque<Runnable> slot(long timeMs) {
    return wheel.get((int) (timeMs % SLOTS));
  }
}
