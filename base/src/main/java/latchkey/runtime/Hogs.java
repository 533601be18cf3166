package latchkey.runtime;

import java.util.HashMap;
import java.util.Map;

/** Finds the senders that ask for far more than their share. Any thread may call it. */
final class Hogs {
  private static final long HALF_LIFE_MS = 1000;
  private static final int LEAST_SHARE_ONE_IN = 3;

  /** Fewer than this are no burden, however few the others ask for. */
  private static final int LEAST_ASKED = 30;

  private final Map<String, Integer> asked = new HashMap<>();
  private int all;
  private long halvedAtMs = Long.MIN_VALUE / 2;

  /** Counts one more of this sender's, and says whether it is a hog. */
  synchronized boolean note(String sender, long nowMs) {
    int halvings = Math.clamp((nowMs - halvedAtMs) / HALF_LIFE_MS, 0, Integer.SIZE - 1);
    if (halvings > 0) {
      halvedAtMs = nowMs;
      all >>= halvings;
      asked.replaceAll((_, count) -> count >> halvings);
      asked.values().removeIf(count -> count == 0);
    }
    all++;
    int own = asked.merge(sender, 1, Integer::sum);
    return own >= LEAST_ASKED && own * LEAST_SHARE_ONE_IN > all;
  }
}
