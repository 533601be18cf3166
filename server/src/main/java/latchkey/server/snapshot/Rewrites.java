package latchkey.server.snapshot;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * When a base that is due gets written. A region's servers take the same deltas, and often start
 * together, so their bases fall due together.
 *
 * @param spread the intervals for which this server puts off a base that only shortens a replay
 * @param cpuIsShort is asked once in each interval, on the loop
 */
public record Rewrites(int spread, BooleanSupplier cpuIsShort) {
  static final Rewrites AT_ONCE = new Rewrites(0, () -> false);

  private static final int MOST_SPREAD = 8;

  /** A machine may be short of CPU for good. */
  static final int MOST_INTERVALS_FOR_CPU = 2;

  public static Rewrites spreadBy(RandomGenerator random, BooleanSupplier cpuIsShort) {
    return new Rewrites(random.nextInt(MOST_SPREAD + 1), cpuIsShort);
  }

  /** {@code mendsAGap} if the snapshots reach no further until this base is written. */
  boolean allow(int intervalsPutOff, boolean mendsAGap, boolean cpuWasShort) {
    return cpuWasShort
        ? intervalsPutOff >= spread + MOST_INTERVALS_FOR_CPU
        : mendsAGap || intervalsPutOff >= spread;
  }
}
