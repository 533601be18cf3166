package latchkey.server.audit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds what callers without a credential add to the log in one period. A source that floods
 * spends its own allowance, and many that do still leave a few records to each other source.
 */
final class Strangers {
  static final long PERIOD_MS = 10_000;
  static final int MOST_OF_A_SOURCE = 200;
  static final int MOST_IN_ALL = 2000;
  static final int SURE_OF_A_SOURCE = 3;
  static final int MOST_SOURCES = 1000;

  private static final int SOURCES_NAMED = 20;

  private static final class Counts {
    long admitted;
    long refused;
  }

  private final Map<String, Counts> sources = new HashMap<>();
  private long admitted;
  private long refused;

  /** Whether one more record of this source may be written. */
  synchronized boolean admit(String source) {
    Counts counts =
        sources.size() < MOST_SOURCES
            ? sources.computeIfAbsent(source, _ -> new Counts())
            : sources.get(source);
    if (counts != null
        && counts.admitted < (admitted < MOST_IN_ALL ? MOST_OF_A_SOURCE : SURE_OF_A_SOURCE)) {
      counts.admitted++;
      admitted++;
      return true;
    }
    if (counts != null) {
      counts.refused++;
    }
    refused++;
    return false;
  }

  /** Starts a new period. Gives what was refused of the worst sources, and under "" the rest. */
  synchronized Map<String, Long> endPeriod() {
    var worst = new LinkedHashMap<String, Long>();
    sources.entrySet().stream()
        .filter(source -> source.getValue().refused > 0)
        .sorted((a, b) -> Long.compare(b.getValue().refused, a.getValue().refused))
        .limit(SOURCES_NAMED)
        .forEach(source -> worst.put(source.getKey(), source.getValue().refused));
    long rest = refused - worst.values().stream().mapToLong(count -> count).sum();
    if (rest > 0) {
      worst.put("", rest);
    }
    sources.clear();
    admitted = 0;
    refused = 0;
    return worst;
  }
}
