package latchkey.consensus;

/** A place in a log. Positions compare as Raft compares logs: by term, then by index. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position START = new Position(0, 0);

  /** An operator's override moves a group to a new era, which is the high half of each term. */
  public static final int ERA_SHIFT = 32;

  /** The terms of an era fall into stretches of this many. */
  private static final long STRETCH_TERMS = 1 << 16;

  /** The last term of the stretch that this term is in. */
  public static long endOfStretch(long term) {
    return term | (STRETCH_TERMS - 1);
  }

  /**
   * Changes where two members at once could not show that their disks were current. A power loss
   * does that, and so does a restore of the whole group from backups.
   */
  public long stretch() {
    return term / STRETCH_TERMS;
  }

  public boolean isPastAStretch() {
    return term - (era() << ERA_SHIFT) >= STRETCH_TERMS;
  }

  /** Changes only where entries that were committed earlier may have been lost. */
  public long era() {
    return term >>> ERA_SHIFT;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
