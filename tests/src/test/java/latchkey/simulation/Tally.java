package latchkey.simulation;

import java.util.function.Supplier;

/** Counts how often each invariant was put to the test, and ends a run at the first that fails. */
public final class Tally {
  private final long[] tested = new long[Invariant.values().length];

  /** Call it only where the premise of the invariant holds, or the count means nothing. */
  public void check(Invariant invariant, boolean holds, Supplier<String> evidence) {
    tested[place(invariant)]++;
    if (!holds) {
      throw new Violation(invariant, evidence.get());
    }
  }

  public long tested(Invariant invariant) {
    return tested[place(invariant)];
  }

  public void add(Tally other) {
    for (int i = 0; i < tested.length; i++) {
      tested[i] += other.tested[i];
    }
  }

  @SuppressWarnings("EnumOrdinal") // The counts never leave the process.
  private static int place(Invariant invariant) {
    return invariant.ordinal();
  }

  /** An invariant that did not hold. */
  public static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(Invariant invariant, String evidence) {
      super(invariant + ": " + evidence);
    }
  }
}
