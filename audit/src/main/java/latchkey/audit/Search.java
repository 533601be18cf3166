package latchkey.audit;

import java.util.HashSet;
import java.util.List;
import latchkey.wire.Since;

/**
 * A request for the first records after a place that have every one of some keys.
 *
 * @param untilMs records of this time or later are left out
 * @param command a pattern, or nothing. It only lets a holder leave records out; see {@link Sifter}
 * @param outcome the same for an outcome
 */
public record Search(
    List<Key> keys,
    Place after,
    long untilMs,
    int limit,
    @Since(7) String command,
    @Since(7) String outcome) {
  /** A page of results ends with the record that takes it past this size. */
  public static final int MAX_BYTES = 4 << 20;

  public Search(List<Key> keys, Place after, long untilMs, int limit) {
    this(keys, after, untilMs, limit, "", "");
  }

  /** Whether records of these times could be among the results. */
  public boolean spans(long oldestMs, long newestMs) {
    return newestMs >= after.timeMs() && oldestMs < untilMs;
  }

  public boolean spans(Stored record) {
    return record.timeMs() < untilMs && record.place().compareTo(after) > 0;
  }

  public boolean matches(Stored record) {
    if (!spans(record)) {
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
