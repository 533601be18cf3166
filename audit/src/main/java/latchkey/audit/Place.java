package latchkey.audit;

import java.util.Comparator;

/** Where a record stands among all of a cluster's. Two copies of a record have the same place. */
public record Place(long timeMs, String server, String run, long seq) implements Comparable<Place> {
  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::timeMs)
          .thenComparing(Place::server)
          .thenComparing(Place::run)
          .thenComparingLong(Place::seq);

  /** After every record that is older than this time, and before all the others. */
  public static Place before(long timeMs) {
    return new Place(timeMs, "", "", 0);
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}
