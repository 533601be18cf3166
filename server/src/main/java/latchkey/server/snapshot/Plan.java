package latchkey.server.snapshot;

import java.util.List;
import java.util.NavigableMap;
import latchkey.feed.Page;

/**
 * What to write, decided from a listing alone. A snapshot that failed, or that someone deleted,
 * therefore shows as a gap, and the next base makes up for it.
 */
record Plan(boolean increment, boolean base, boolean mendsAGap) {
  static final int GENERATIONS = 3;
  static final int MAX_INCREMENTS = 100;

  /** A restart replays a delta about as fast as it loads this many bytes of marks in deltas. */
  private static final int BYTES_PER_DELTA = 128;

  /** Byte for byte, replaying costs this many times what loading a base does. */
  private static final int REPLAY_COST = 64;

  private static final long LEAST_REPLAY_BYTES = 64 << 10;

  /** For a view at the index that these unwritten deltas reach. There may be none of them. */
  static Plan of(NavigableMap<Span, Long> sizes, Page.Deltas unwritten) {
    long reach = 0;
    long baseBytes = 0;
    long replayBytes = 0;
    int increments = 0;
    for (var stored : sizes.entrySet()) {
      Span span = stored.getKey();
      if (span.through() > unwritten.reach()) {
        break;
      } else if (span.isBase()) {
        reach = span.through();
        baseBytes = stored.getValue();
        replayBytes = 0;
        increments = 0;
      } else if (span.continues(reach)) {
        reach = span.through();
        replayBytes += stored.getValue() + BYTES_PER_DELTA * (span.through() - span.after());
        increments++;
      }
    }
    long mostReplayBytes = Math.max(LEAST_REPLAY_BYTES, baseBytes / REPLAY_COST);
    if (reach == unwritten.reach()) {
      return new Plan(false, increments > MAX_INCREMENTS || replayBytes > mostReplayBytes, false);
    }
    if (reach < unwritten.after()) {
      return new Plan(false, true, true);
    }
    replayBytes +=
        unwritten.deltas().stream().mapToLong(delta -> delta.length + BYTES_PER_DELTA).sum();
    // The increment is written beside a new base too, so that the older base can stand in for it.
    return new Plan(true, increments >= MAX_INCREMENTS || replayBytes > mostReplayBytes, false);
  }

  /** The snapshots that no generation which is kept needs. */
  static List<Span> surplus(NavigableMap<Span, Long> sizes) {
    return sizes.descendingKeySet().stream()
        .filter(Span::isBase)
        .skip(GENERATIONS - 1)
        .findFirst()
        .map(
            oldestKept ->
                sizes.keySet().stream()
                    .filter(
                        span -> span.through() <= oldestKept.through() && !span.equals(oldestKept))
                    .toList())
        .orElse(List.of());
  }
}
