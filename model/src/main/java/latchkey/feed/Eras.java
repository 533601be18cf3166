package latchkey.feed;

import java.util.stream.LongStream;

/**
 * The feed's indexes by era. An override or a restore may lose deltas, so each begins an era whose
 * indexes lie above any that an earlier one could have used.
 */
public final class Eras {
  /** Indexes that one era may use before it reaches those of the next. */
  private static final int INDEX_BITS = 30;

  /** More indexes than a directory can use in a second. */
  private static final int BITS_PER_SECOND = 16;

  private Eras() {}

  public static long firstIndexOf(long era) {
    return era << INDEX_BITS;
  }

  /**
   * For a restore or an override at this second of its era. It may know nothing of an earlier one
   * in the same era, whose login names would be current again if it used the same indexes.
   */
  public static long firstIndexOf(long era, long second) {
    return firstIndexOf(era) + (second << BITS_PER_SECOND);
  }

  /** Whether another restore or override of the same era may lie between these two. */
  public static boolean mayHaveBegunAgain(long earlier, long later) {
    return of(later) > 0 && later - earlier >= 1 << BITS_PER_SECOND;
  }

  public static long of(long index) {
    return index >>> INDEX_BITS;
  }

  /** The highest of these indexes that is of the same era as this one, or 0. */
  public static long newestBeside(long index, long[] indexes) {
    return LongStream.of(indexes).filter(it -> of(it) == of(index)).max().orElse(0);
  }
}
