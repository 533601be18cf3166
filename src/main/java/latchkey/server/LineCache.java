package latchkey.server;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.feed.Touches;
import latchkey.model.Estate;
import latchkey.model.Line;
import latchkey.model.Rights;
import latchkey.runtime.Loop;
import latchkey.store.LineSummary;
import org.jspecify.annotations.Nullable;

/**
 * The lines that were lately found live. It never holds a denial. Safe to share between threads.
 */
final class LineCache {
  /** How long a line that was closed through another server may still pass here. */
  private static final long LIFETIME_MS = 5000;

  private static final int MAX_LINES = 500_000;

  /** One live line. */
  static final class Entry {
    private record Worked(Estate estate, @Nullable Rights rights) {}

    private final long markIndex;
    private final long endMs;
    private final long refreshAtMs;
    private volatile boolean refreshing;
    private volatile @Nullable Worked worked;

    private Entry(LineSummary summary, long askedAtMs) {
      markIndex = summary.markIndex();
      endMs = askedAtMs + Math.min(LIFETIME_MS, summary.liveForMs());
      refreshAtMs = askedAtMs + LIFETIME_MS / 2;
    }

    /** True about once, when the entry is half spent, so that a busy line never has to wait. */
    boolean claimRefresh(long nowMs) {
      if (nowMs < refreshAtMs || refreshing) {
        return false;
      }
      refreshing = true;
      return true;
    }

    /** By the estate as it is now, and worked out again only when that changes. */
    @Nullable Rights rights(Estate estate, Line line) {
      Worked known = worked;
      if (known == null || known.estate() != estate) {
        known = new Worked(estate, estate.rights(line.user(), line.device()));
        worked = known;
      }
      return known.rights();
    }
  }

  private final Map<Line, Entry> entries = new ConcurrentHashMap<>();
  private final Touches touches;

  LineCache(Loop loop, Touches touches) {
    this.touches = touches;
    loop.every(LIFETIME_MS, () -> dropOld(loop.monotonicMs()));
  }

  /** Null unless the line was live lately, by a shard that had every mark that might hit it. */
  @Nullable Entry get(Line line, long nowMs) {
    Entry entry = entries.get(line);
    return entry != null && nowMs < entry.endMs && entry.markIndex >= touches.latest(line)
        ? entry
        : null;
  }

  void put(Line line, LineSummary summary, long askedAtMs) {
    if (summary.refusal().isPresent() || entries.size() >= MAX_LINES) {
      forget(line);
    } else {
      entries.put(line, new Entry(summary, askedAtMs));
    }
  }

  void forget(Line line) {
    entries.remove(line);
  }

  private void dropOld(long nowMs) {
    entries.values().removeIf(entry -> nowMs >= entry.endMs);
  }
}
