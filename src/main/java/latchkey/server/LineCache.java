package latchkey.server;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import latchkey.feed.Touches;
import latchkey.model.Device;
import latchkey.model.Estate;
import latchkey.model.Line;
import latchkey.model.LocalLocks;
import latchkey.model.Prefix;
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

  /**
   * One live line. It is renewed in place, since each new object that outlives a collection makes
   * the next pause longer. A reader may see one renewal's index with the end of the one before.
   */
  static final class Entry {
    /** What an estate was found to say of the requests from one address. */
    private record Worked(Estate estate, Device device, Prefix address, Rights rights) {}

    private volatile long markIndex;
    private volatile long endMs;
    private volatile long refreshAtMs;
    private volatile boolean refreshing;
    private volatile @Nullable Worked worked;

    private void renew(LineSummary summary, long askedAtMs) {
      markIndex = summary.markIndex();
      endMs = askedAtMs + Math.min(LIFETIME_MS, summary.liveForMs());
      refreshAtMs = askedAtMs + LIFETIME_MS / 2;
      refreshing = false;
    }

    /** True about once, when the entry is half spent, so that a busy line never has to wait. */
    boolean claimRefresh(long nowMs) {
      if (nowMs < refreshAtMs || refreshing) {
        return false;
      }
      refreshing = true;
      return true;
    }

    /**
     * By the estate as it is now, and worked out again only when that changes. Null if the user has
     * no role, or if the asker's address no longer has the record that it was named by.
     */
    @Nullable Rights rights(Estate estate, Asker asker) {
      Worked known = worked;
      if (known != null
          && known.estate() == estate
          && known.device().equals(asker.device())
          && known.address().equals(asker.address())) {
        return known.rights();
      }
      Rights rights = estate.rights(asker.line().user(), asker.line().device());
      if (rights == null || !asker.device().equals(estate.deviceAt(asker.address()))) {
        return null;
      }
      worked = new Worked(estate, asker.device(), asker.address(), rights);
      return rights;
    }
  }

  private final Map<Line, Entry> entries = new ConcurrentHashMap<>();
  private final Touches touches;
  private final Supplier<LocalLocks> localLocks;

  LineCache(Loop loop, Touches touches, Supplier<LocalLocks> localLocks) {
    this.localLocks = localLocks;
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
    if (summary.refusal().isPresent() || entries.size() >= MAX_LINES || isLocked(line)) {
      forget(line);
    } else {
      entries.computeIfAbsent(line, _ -> new Entry()).renew(summary, askedAtMs);
    }
  }

  void forget(Line line) {
    entries.remove(line);
  }

  /** No locally locked line is ever here, so a cached command need not look for locks. */
  void forgetLocked() {
    entries.keySet().removeIf(this::isLocked);
  }

  private boolean isLocked(Line line) {
    return localLocks.get().against(line) != null;
  }

  private void dropOld(long nowMs) {
    entries.values().removeIf(entry -> nowMs >= entry.endMs);
  }
}
