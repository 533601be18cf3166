package latchkey.drill.history;

import java.util.List;
import java.util.function.Consumer;

/** Several histories of one run, read as one. */
record Merged(Run run, List<History> parts) implements History {
  static History of(List<History> histories) {
    Run run = histories.getFirst().run();
    if (!histories.stream().allMatch(history -> history.run().equals(run))) {
      throw new IllegalArgumentException(
          "these histories are of different runs: their workload, seed, scale, settings, lab file"
              + " or start time differs");
    }
    return new Merged(run, histories.stream().flatMap(each -> each.parts().stream()).toList());
  }

  @Override
  public void forEach(Consumer<? super Entry> action) {
    parts.forEach(part -> part.forEach(action));
  }
}
