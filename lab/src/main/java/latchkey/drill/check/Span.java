package latchkey.drill.check;

import latchkey.drill.history.Timed;

/** A stretch of time, both ends included. It is empty if it ends before it begins. */
public record Span(long fromUs, long toUs) {

  /** The time within which an answered request took effect. */
  public static Span of(Timed request) {
    return new Span(request.sentUs(), request.answeredUs());
  }

  boolean overlaps(Span other) {
    return Math.max(fromUs, other.fromUs) <= Math.min(toUs, other.toUs);
  }

  boolean contains(Span other) {
    return fromUs <= other.fromUs && other.toUs <= toUs;
  }

  Span extendedBy(long us) {
    return new Span(fromUs, toUs + us);
  }

  @Override
  public String toString() {
    return Times.text(fromUs) + ".." + Times.text(toUs);
  }
}
