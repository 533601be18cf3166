package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/**
 * The latest spans of group time in which a shard's log has no entry.
 *
 * <p>A power loss and a restore both leave such a span. But if anyone saw the shard commit an entry
 * inside one, that entry has been lost since, which no power loss can do. The first span covers all
 * time before the second feature level, since no shard reports an entry until then.
 */
final class Outages {
  /**
   * The times of two entries that follow each other in the log.
   *
   * @param markIndex any mark after this may have hit what was lost between them
   */
  record Outage(long fromMs, long toMs, long markIndex) {}

  /** Longer than an idle log's ticks and most elections, and far shorter than any restore. */
  private static final long SHORTEST_MS = 1000;

  private static final int MAX_KEPT = 64;
  private static final Codec<Outage> CODEC = Codec.of(Outage.class);

  private final Deque<Outage> outages = new ArrayDeque<>();
  private long lastEntryMs;

  /** The time of the newest entry, or 0. */
  long lastEntryMs() {
    return lastEntryMs;
  }

  /** {@code markIndex} is the mirror's before the entry. */
  void noteEntry(long timeMs, long markIndex) {
    if (timeMs - lastEntryMs >= SHORTEST_MS) {
      if (outages.size() == MAX_KEPT) {
        outages.removeFirst();
      }
      outages.addLast(new Outage(lastEntryMs, timeMs, lastEntryMs == 0 ? 0 : markIndex));
    }
    lastEntryMs = timeMs;
  }

  /** Present if this log surely has no entry of this time. */
  Optional<Outage> around(long timeMs) {
    return outages.stream()
        .filter(outage -> outage.fromMs() < timeMs && timeMs < outage.toMs())
        .findFirst();
  }

  /** For when the shard has allowed for whatever it may have lost so far. */
  void clear() {
    outages.clear();
  }

  FrozenPart freeze() {
    return FrozenPart.all(FrozenPart.ofLongs(lastEntryMs), FrozenPart.of(CODEC, outages))
        .onlyWith(Feature.RESTORE_DETECTION);
  }

  void restore(DataInputStream in, int level) throws IOException {
    lastEntryMs = Feature.RESTORE_DETECTION.isOnAt(level) ? in.readLong() : 0;
    outages.clear();
    outages.addAll(Feature.RESTORE_DETECTION.isOnAt(level) ? CODEC.readAll(in) : List.of());
  }
}
