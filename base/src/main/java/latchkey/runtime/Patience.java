package latchkey.runtime;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting for something that another process does. */
public final class Patience {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

  private Patience() {}

  /** Returns once the condition holds, or throws the complaint when the time is up. */
  public static void await(Duration limit, BooleanSupplier condition, Supplier<String> complaint) {
    awaitValue(limit, () -> Optional.of(true).filter(_ -> condition.getAsBoolean()), complaint);
  }

  /** Tries until an attempt gives a value, or throws the complaint when the time is up. */
  public static <T> T awaitValue(
      Duration limit, Supplier<Optional<T>> attempt, Supplier<String> complaint) {
    long start = System.nanoTime();
    while (true) {
      Optional<T> value = attempt.get();
      if (value.isPresent()) {
        return value.get();
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      if (waited.compareTo(limit) > 0) {
        throw new IllegalStateException("after " + limit.toSeconds() + " s, " + complaint.get());
      }
      Duration pause = FIRST_PAUSE.plus(waited.dividedBy(20));
      sleep(pause.compareTo(LONGEST_PAUSE) < 0 ? pause : LONGEST_PAUSE);
    }
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }
}
