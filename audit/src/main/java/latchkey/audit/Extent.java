package latchkey.audit;

import java.util.ArrayList;
import java.util.List;

/** Which records a batch or a file holds, and the least and the greatest of their times. */
public record Extent(Ranges ranges, long oldestMs, long newestMs) {
  public static final Extent EMPTY = new Extent(Ranges.NONE, Long.MAX_VALUE, Long.MIN_VALUE);

  public static Extent of(List<Stored> records) {
    var ranges = new ArrayList<Ranges.Range>(records.size());
    long oldestMs = Long.MAX_VALUE;
    long newestMs = Long.MIN_VALUE;
    for (Stored record : records) {
      ranges.add(record.range());
      oldestMs = Math.min(oldestMs, record.timeMs());
      newestMs = Math.max(newestMs, record.timeMs());
    }
    return new Extent(new Ranges(ranges), oldestMs, newestMs);
  }

  public Extent plus(Extent other) {
    return new Extent(
        ranges.plus(other.ranges),
        Math.min(oldestMs, other.oldestMs),
        Math.max(newestMs, other.newestMs));
  }
}
