package latchkey.audit;

import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers one page from records that come in any order, and any number of times each. */
public final class Results {
  private final int limit;
  private final TreeMap<Place, String> first = new TreeMap<>();
  private long bytes;
  private @Nullable Place through;

  public Results(int limit) {
    this.limit = limit;
  }

  public void add(Stored record) {
    Place place = record.place();
    if (!wants(place) || first.putIfAbsent(place, record.json()) != null) {
      return;
    }
    bytes += record.json().length();
    while (first.size() > limit || isPastSizeWithoutItsLast()) {
      bytes -= first.pollLastEntry().getValue().length();
      through = first.lastKey();
    }
  }

  private boolean isPastSizeWithoutItsLast() {
    return bytes > Search.MAX_BYTES
        && bytes - first.lastEntry().getValue().length() > Search.MAX_BYTES;
  }

  /** Whether a record at this place could still be on the page. */
  public boolean wants(Place place) {
    return through == null || place.compareTo(through) <= 0;
  }

  /** No record of this time or later could still be on the page. */
  public long endMs() {
    return through == null ? Long.MAX_VALUE : through.timeMs() + 1;
  }

  /** Ends the page here at the latest, because records after this place may be missing. */
  public void endAt(Place place) {
    if (wants(place)) {
      through = place;
      var dropped = first.tailMap(place, false);
      dropped.values().forEach(json -> bytes -= json.length());
      dropped.clear();
    }
  }

  public Found page() {
    var lines = new StringBuilder((int) bytes + first.size());
    first.values().forEach(json -> lines.append(json).append('\n'));
    return new Found(lines.toString(), Optional.ofNullable(through));
  }
}
