package latchkey.audit;

/** Where a record stands among all of a cluster's. Two copies of a record have the same place. */
public record Place(long timeMs, String server, String run, long seq) implements Comparable<Place> {

  /** After every record that is older than this time, and before all the others. */
  public static Place before(long timeMs) {
    return new Place(timeMs, "", "", 0);
  }

  @Override
  public int compareTo(Place other) {
    int order = Long.compare(timeMs, other.timeMs);
    order = order != 0 ? order : server.compareTo(other.server);
    order = order != 0 ? order : run.compareTo(other.run);
    return order != 0 ? order : Long.compare(seq, other.seq);
  }
}
