package latchkey.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the one sender, if any, that asks for far more than its share. For one thread at a time.
 */
final class Hog {
  private static final long PERIOD_MS = 500;
  private static final int LEAST_SHARE_ONE_IN = 3;

  private final Map<String, Integer> asked = new HashMap<>();
  private long periodBeganAtMs = Long.MIN_VALUE / 2;

  // These are of the last whole period. The name is empty if it had no hog.
  private String name = "";
  private double othersPerS;

  void note(String sender, long nowMs) {
    if (nowMs - periodBeganAtMs >= PERIOD_MS) {
      endPeriod(nowMs);
    }
    asked.merge(sender, 1, Integer::sum);
  }

  boolean isOtherThan(String sender) {
    return !name.isEmpty() && !name.equals(sender);
  }

  /** What all the rest ask for. */
  double othersPerS() {
    return othersPerS;
  }

  private void endPeriod(long nowMs) {
    int all = asked.values().stream().mapToInt(it -> it).sum();
    var most = asked.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(Map.entry("", 0));
    name = most.getValue() * LEAST_SHARE_ONE_IN > all ? most.getKey() : "";
    othersPerS = (all - most.getValue()) * 1000.0 / (nowMs - periodBeganAtMs);
    periodBeganAtMs = nowMs;
    asked.clear();
  }
}
