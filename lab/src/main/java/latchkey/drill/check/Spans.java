package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A set of times, as disjoint spans in order. */
public final class Spans {
  static final Spans NONE = new Spans(new Span[0]);

  private final Span[] spans;

  private Spans(Span[] spans) {
    this.spans = spans;
  }

  static Spans union(Stream<Span> parts) {
    var merged = new ArrayList<Span>();
    for (var part :
        parts
            .filter(span -> span.fromUs() <= span.toUs())
            .sorted(Comparator.comparingLong(Span::fromUs))
            .toList()) {
      if (!merged.isEmpty() && merged.getLast().overlaps(part)) {
        var last = merged.removeLast();
        merged.add(new Span(last.fromUs(), Math.max(last.toUs(), part.toUs())));
      } else {
        merged.add(part);
      }
    }
    return merged.isEmpty() ? NONE : new Spans(merged.toArray(Span[]::new));
  }

  /** The spans, earliest first. */
  public Stream<Span> stream() {
    return Arrays.stream(spans);
  }

  /** Whether any moment of {@code when} is in the set. */
  public boolean overlap(Span when) {
    for (var span : spans) {
      if (span.overlaps(when)) {
        return true;
      }
    }
    return false;
  }

  /** Whether every moment of {@code when} is in the set. */
  boolean contain(Span when) {
    var span = around(when.fromUs());
    return span != null && span.contains(when);
  }

  @Nullable Span around(long us) {
    for (var span : spans) {
      if (span.fromUs() <= us && us <= span.toUs()) {
        return span;
      }
    }
    return null;
  }

  /** The first moment of the set from this one on, or {@link Times#NEVER}. */
  long firstFrom(long us) {
    return stream()
        .filter(span -> span.toUs() >= us)
        .mapToLong(span -> Math.max(us, span.fromUs()))
        .findFirst()
        .orElse(Times.NEVER);
  }

  Spans map(Function<Span, Span> change) {
    return union(stream().map(change));
  }

  Spans plus(Spans other) {
    return union(Stream.concat(stream(), other.stream()));
  }

  @Override
  public String toString() {
    return Arrays.toString(spans);
  }
}
