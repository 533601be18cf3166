package latchkey.server.snapshot;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * When a base that is due gets written. A region's servers take the same deltas, and often start
 * together, so their bases fall due together.
 *
 * @param spread the intervals for which this server puts off a base that only shortens a replay
 * @param cpuIsShort is asked once in each interval, on the loop
 * @param disk gives the turn to write a base as the action that ends it, or null if that is taken
 * @param lag the part of an interval by which this server's intervals are late
 */
public record Rewrites(
    int spread, BooleanSupplier cpuIsShort, Supplier<@Nullable Runnable> disk, double lag) {
  static final Rewrites AT_ONCE = new Rewrites(0, () -> false);

  private static final int MOST_SPREAD = 8;

  /** A machine may be short of CPU for good. */
  static final int MOST_INTERVALS_FOR_CPU = 2;

  /** Any process can take the turn, and keep it. */
  static final int MOST_INTERVALS_FOR_THE_DISK = 40;

  Rewrites(int spread, BooleanSupplier cpuIsShort) {
    this(spread, cpuIsShort, () -> () -> {}, 0);
  }

  /**
   * For a crowd, whose bases would otherwise hold up the syncs of members on the same disk. One
   * base at a time takes little CPU, so none waits for that. Each server needs a lag of its own, or
   * all would ask for the turn at the same moment of each interval, and one would get it.
   */
  public Rewrites inTurnsAt(Supplier<@Nullable Runnable> shared, double ownLag) {
    return new Rewrites(spread, () -> false, shared, ownLag);
  }

  /** What to run once the base is written, or null if it must wait. */
  @Nullable Runnable turn(int intervalsPutOff, boolean mendsAGap, boolean cpuWasShort) {
    if (!allow(intervalsPutOff, mendsAGap, cpuWasShort)) {
      return null;
    }
    return intervalsPutOff >= MOST_INTERVALS_FOR_THE_DISK ? () -> {} : disk.get();
  }

  public static Rewrites spreadBy(RandomGenerator random, BooleanSupplier cpuIsShort) {
    return new Rewrites(random.nextInt(MOST_SPREAD + 1), cpuIsShort);
  }

  /** {@code mendsAGap} if the snapshots reach no further until this base is written. */
  private boolean allow(int intervalsPutOff, boolean mendsAGap, boolean cpuWasShort) {
    return cpuWasShort
        ? intervalsPutOff >= spread + MOST_INTERVALS_FOR_CPU
        : mendsAGap || intervalsPutOff >= spread;
  }
}
