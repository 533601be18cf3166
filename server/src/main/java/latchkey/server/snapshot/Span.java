package latchkey.server.snapshot;

import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The indexes that one snapshot covers, which are also its name. A base holds the whole view at
 * {@code through}. An increment holds what leads there from the view at {@code after}.
 */
record Span(boolean isBase, long after, long through) {
  private static final Pattern NAME =
      Pattern.compile("(?:base|increment-([0-9]{1,18}))-([0-9]{1,18})\\.snapshot");

  static Span base(long index) {
    return new Span(true, 0, index);
  }

  static Span increment(long after, long through) {
    return new Span(false, after, through);
  }

  /** The snapshots in the storage, with their sizes, oldest first. Other names are left alone. */
  static NavigableMap<Span, Long> allIn(Storage storage) throws IOException {
    var spans =
        new TreeMap<Span, Long>(
            Comparator.comparingLong(Span::through)
                .thenComparingLong(Span::after)
                .thenComparing(Span::isBase));
    storage.list().forEach((name, size) -> parse(name).ifPresent(span -> spans.put(span, size)));
    return spans;
  }

  /** How far these lead if all of them open. They must come oldest first. */
  static long reachOf(Iterable<Span> spans) {
    long reach = 0;
    for (Span span : spans) {
      if (span.isBase() || span.continues(reach)) {
        reach = span.through();
      }
    }
    return reach;
  }

  static Optional<Span> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long through = Long.parseLong(parts.group(2));
    return Optional.of(
        parts.group(1) == null
            ? base(through)
            : increment(Long.parseLong(parts.group(1)), through));
  }

  String name() {
    return (isBase ? "base" : "increment-" + after) + "-" + through + ".snapshot";
  }

  /** Whether this takes a view at that index further. */
  boolean continues(long index) {
    return after == index && index < through;
  }
}
