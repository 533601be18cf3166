package latchkey.model.commands;

import java.util.Arrays;
import latchkey.model.commands.Re2Program.Kind;
import latchkey.model.commands.Re2Program.Step;

/**
 * Finds the steps that others lead to with no letter read. Each thread uses its own again and
 * again, since a new server makes a million states while its first commands wait.
 */
final class Reach {
  private static final ThreadLocal<Reach> OF_THREAD = ThreadLocal.withInitial(Reach::new);

  /** A bit for each step. All are clear between calls. */
  private long[] seen = {};

  private int[] found = new int[64];
  private int count;

  private Reach() {}

  /**
   * Good until this thread's next call.
   *
   * @param conditions those that hold at this place in the text, as bits
   */
  static Reach from(int[] first, Step[] steps, int conditions) {
    Reach reach = OF_THREAD.get();
    reach.explore(first, steps, conditions);
    return reach;
  }

  int size() {
    return count;
  }

  /** The steps that follow those which take this letter, in order. This uses it up. */
  int[] after(int letter, Step[] steps) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Step step = steps[found[i]];
      if (step.kind() == Kind.LETTER && step.takes(letter)) {
        found[kept++] = step.next();
      }
    }
    return distinct(kept);
  }

  /** The numbers of the patterns that end here, in order. This uses it up. */
  int[] matches(Step[] steps) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Step step = steps[found[i]];
      if (step.kind() == Kind.MATCH) {
        found[kept++] = step.argument();
      }
    }
    return distinct(kept);
  }

  private int[] distinct(int length) {
    Arrays.sort(found, 0, length);
    int kept = 0;
    for (int i = 0; i < length; i++) {
      if (kept == 0 || found[i] != found[kept - 1]) {
        found[kept++] = found[i];
      }
    }
    count = 0;
    return Arrays.copyOf(found, kept);
  }

  private void explore(int[] first, Step[] steps, int conditions) {
    if (seen.length <= steps.length / Long.SIZE) {
      seen = new long[steps.length / Long.SIZE + 1];
    }
    count = 0;
    for (int index : first) {
      visit(index);
    }
    for (int i = 0; i < count; i++) {
      Step step = steps[found[i]];
      if (step.kind() == Kind.FORK) {
        visit(step.argument());
      }
      if (step.kind() == Kind.FORK
          || step.kind() == Kind.SKIP
          || (step.kind() == Kind.CONDITION && (step.argument() & ~conditions) == 0)) {
        visit(step.next());
      }
    }
    for (int i = 0; i < count; i++) {
      seen[found[i] / Long.SIZE] = 0;
    }
  }

  private void visit(int index) {
    if ((seen[index / Long.SIZE] & 1L << index) == 0) {
      if (count == found.length) {
        found = Arrays.copyOf(found, 2 * count);
      }
      seen[index / Long.SIZE] |= 1L << index;
      found[count++] = index;
    }
  }
}
