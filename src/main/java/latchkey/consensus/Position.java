package latchkey.consensus;

/** A place in a log. Positions compare as Raft compares logs: by term, then by index. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position START = new Position(0, 0);

  /** An operator's override moves a group to a new era, which is the high half of each term. */
  public static final int ERA_SHIFT = 32;

  /** Changes only where entries that were committed earlier may have been lost. */
  public long era() {
    return term >>> ERA_SHIFT;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
