package latchkey.feed;

/**
 * The feed's indexes by era. An override or a restore may lose deltas, so each begins an era whose
 * indexes lie above any that an earlier one could have used.
 */
public final class Eras {
  /** Indexes that one era may use before it reaches those of the next. */
  private static final int INDEX_BITS = 30;

  private Eras() {}

  public static long firstIndexOf(long era) {
    return era << INDEX_BITS;
  }

  public static long of(long index) {
    return index >>> INDEX_BITS;
  }
}
