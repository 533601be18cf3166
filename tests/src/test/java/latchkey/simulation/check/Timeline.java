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
