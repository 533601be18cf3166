package latchkey.runtime;

import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * A process's counters and gauges, in Prometheus's text format. Safe for any thread.
 *
 * <p>Labels are given as name, value, name, value. Their values must come from a small fixed set,
 * never from a user's text.
 */
public final class Metrics {
  private record Family(String type, String help, Map<String, Supplier<Number>> series) {}

  private final Map<String, Family> families = new ConcurrentSkipListMap<>();
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

  /** The same name and labels give the same counter. On a hot path, look it up once and keep it. */
  public LongAdder counter(String name, String help, String... labels) {
    return counters.computeIfAbsent(
        series(name, labels),
        series -> {
          var counter = new LongAdder();
          family(name, "counter", help).put(series, counter::sum);
          return counter;
        });
  }

  /** For a count that is kept elsewhere. It is read like a gauge. */
  public void counter(String name, String help, Supplier<Number> count, String... labels) {
    family(name, "counter", help).put(series(name, labels), count);
  }

  /** The value is read at each scrape, on the scraping thread. */
  public void gauge(String name, String help, Supplier<Number> value, String... labels) {
    family(name, "gauge", help).put(series(name, labels), value);
  }

  public String scrape() {
    var text = new StringBuilder();
    families.forEach(
        (name, family) -> {
          text.append("# HELP ").append(name).append(' ').append(family.help()).append('\n');
          text.append("# TYPE ").append(name).append(' ').append(family.type()).append('\n');
          family
              .series()
              .forEach(
                  (series, value) ->
                      text.append(series).append(' ').append(value.get()).append('\n'));
        });
    return text.toString();
  }

  private Map<String, Supplier<Number>> family(String name, String type, String help) {
    return families
        .computeIfAbsent(name, absent -> new Family(type, help, new ConcurrentSkipListMap<>()))
        .series();
  }

  private static String series(String name, String... labels) {
    var pairs = new StringJoiner(",", name + "{", "}").setEmptyValue(name);
    for (int i = 0; i < labels.length; i += 2) {
      pairs.add(labels[i] + "=\"" + labels[i + 1] + '"');
    }
    return pairs.toString();
  }
}
