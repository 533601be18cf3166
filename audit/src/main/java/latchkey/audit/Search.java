package latchkey.audit;

import java.util.HashSet;
import java.util.List;

/**
 * A request for the first records after a place that have every one of some keys.
 *
 * @param untilMs records of this time or later are left out
 */
public record Search(List<Key> keys, Place after, long untilMs, int limit) {
  /** A page of results ends with the record that takes it past this size. */
  public static final int MAX_BYTES = 4 << 20;

  /** Whether records of these times could be among the results. */
  public boolean spans(long oldestMs, long newestMs) {
    return newestMs >= after.timeMs() && oldestMs < untilMs;
  }

  public boolean matches(Stored record) {
    if (record.timeMs() >= untilMs || record.place().compareTo(after) <= 0) {
      return false;
    }
    if (keys.isEmpty()) {
      return true;
    }
    var lacking = new HashSet<>(keys);
    record.keys(lacking::remove);
    return lacking.isEmpty();
  }
}
