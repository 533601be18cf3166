package latchkey.simulation.check;

/** The indexes of the views under which something may have been decided, both included. */
record Span(long from, long to) {
  /** From the earlier of the two to the later. */
  Span through(Span other) {
    return new Span(Math.min(from, other.from), Math.max(to, other.to));
  }

  /** Whether some of these views lack the change at this index, and some have it. */
  boolean crosses(long index) {
    return from < index && index <= to;
  }
}
