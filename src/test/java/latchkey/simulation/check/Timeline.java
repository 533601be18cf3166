package latchkey.simulation.check;

import java.util.ArrayList;
import java.util.List;

/** When some condition held. */
final class Timeline {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** It began to hold at the even places, and stopped at the odd ones. */
  private final List<Long> changesMs = new ArrayList<>();

  void set(long nowMs, boolean holds) {
    if (holds != (changesMs.size() % 2 == 1)) {
      changesMs.add(nowMs);
    }
  }

  boolean heldThroughout(long fromMs, long toMs) {
    return lastHeldFor(toMs - fromMs, toMs) == toMs;
  }

  /**
   * Whether a lapse of at least this length overlaps the times. A lapse goes on until the condition
   * has held again for {@code steadyMs}, and only its part up to {@code toMs} counts.
   */
  boolean lapsedFor(long lengthMs, long steadyMs, long fromMs, long toMs) {
    long lapseMs = changesMs.isEmpty() ? 0 : changesMs.getFirst();
    for (int start = 0; start < changesMs.size(); start += 2) {
      long steadyFromMs = changesMs.get(start) + steadyMs;
      long endMs = start + 1 < changesMs.size() ? changesMs.get(start + 1) : Long.MAX_VALUE;
      if (steadyFromMs < endMs) {
        if (steadyFromMs >= fromMs && Math.min(steadyFromMs, toMs) - lapseMs >= lengthMs) {
          return true;
        }
        lapseMs = endMs;
      }
    }
    return lapseMs <= toMs - lengthMs;
  }

  /** The latest time, up to the given one, at which it had held for this long; or NEVER. */
  long lastHeldFor(long durationMs, long byMs) {
    for (int start = (changesMs.size() - 1) & ~1; start >= 0; start -= 2) {
      long endMs = start + 1 < changesMs.size() ? changesMs.get(start + 1) - 1 : byMs;
      if (Math.min(endMs, byMs) - changesMs.get(start) >= durationMs) {
        return Math.min(endMs, byMs);
      }
    }
    return NEVER;
  }
}
