package latchkey.simulation.check;

import java.util.LinkedHashMap;
import java.util.Map;
import latchkey.simulation.world.Attempt;

/**
 * Counts how often each rule of a check was put to the test, and throws at the first that fails.
 */
public final class RuleTally {
  public final Map<Enum<?>, Long> tested = new LinkedHashMap<>();

  /**
   * A device is told no for any outcome but silence, and each check says when a decision is owed.
   */
  void deny(Enum<?> rule, Attempt<?> attempt) {
    if (attempt.outcome().isDecided()) {
      require(rule, !attempt.outcome().isYes(), attempt);
    }
  }

  void require(Enum<?> rule, boolean holds, Attempt<?> attempt) {
    tested.merge(rule, 1L, Long::sum);
    if (!holds) {
      throw new AssertionError(rule + ": " + attempt);
    }
  }
}
