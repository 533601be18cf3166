package latchkey.store.logins;

import java.io.DataInputStream;
import java.io.IOException;
import latchkey.wire.FrozenPart;

/**
 * The times at which a shard has found that it may have missed logins. A mark cannot hit a login
 * that came after it, so each is dated by an index that all the missed logins came after.
 */
public final class Doubts {
  private static final int DATED = 16;

  /**
   * A disk may end with a deposed leader's entries, which the lost history never had. But a leader
   * has at most three uncommitted, and an unbroken run of this length has more.
   */
  private static final long SURELY_COMMITTED_MS = 2000;

  /** A longer gap between two entries may be an outage or an election, and breaks the run. */
  private static final long LONGEST_GAP_MS = 500;

  /** Those of the newest doubts, each at its number's remainder. */
  private final long[] indexes = new long[DATED];

  private long count;
  private long committedIndex;
  private long ageingIndex;
  private long agedMs;
  private long lastEntryMs;

  long count() {
    return count;
  }

  void add() {
    indexes[(int) (count++ % DATED)] = committedIndex;
  }

  /** Before each entry. The last one left the shard at this index. */
  void advance(long nowMs, long index) {
    agedMs = nowMs - lastEntryMs > LONGEST_GAP_MS ? 0 : agedMs + nowMs - lastEntryMs;
    lastEntryMs = nowMs;
    if (agedMs >= SURELY_COMMITTED_MS) {
      committedIndex = ageingIndex;
      ageingIndex = index;
      agedMs = 0;
    }
  }

  /** The newest doubt is about any login since this index. */
  void reachBackTo(long index) {
    int newest = Math.floorMod(count - 1, DATED);
    indexes[newest] = Math.min(indexes[newest], index);
  }

  /** No mark up to this index can hit a login that has taken the line's port unseen. */
  long about(LineLog log) {
    long own = log.doubtedAt() == 0 ? Long.MAX_VALUE : log.doubtedAt();
    if (log.sureIn() == count) {
      return own;
    }
    boolean dated = Math.max(0, count - DATED) <= log.sureIn() && log.sureIn() < count;
    return dated ? Math.min(own, indexes[(int) (log.sureIn() % DATED)]) : 0;
  }

  FrozenPart freezeDates() {
    return FrozenPart.all(
        FrozenPart.ofLongs(committedIndex, ageingIndex, agedMs, lastEntryMs),
        FrozenPart.ofLongs(indexes.clone()));
  }

  void restoreCount(DataInputStream in) throws IOException {
    count = in.readLong();
  }

  void restoreDates(DataInputStream in) throws IOException {
    committedIndex = in.readLong();
    ageingIndex = in.readLong();
    agedMs = in.readLong();
    lastEntryMs = in.readLong();
    for (int at = 0; at < DATED; at++) {
      indexes[at] = in.readLong();
    }
  }
}
