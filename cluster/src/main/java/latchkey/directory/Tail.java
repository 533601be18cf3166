package latchkey.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/**
 * The deltas of the log's last few entries. An override may go on from a deposed leader's log,
 * whose last entries were never committed. The lost members then saved other changes at the same
 * indexes.
 */
final class Tail implements Mirror.Listener {
  /** A leader has no more uncommitted entries than this. */
  static final int ENTRIES_IN_FLIGHT = 16;

  /** With the first entries of a few leaders, and that of the new era. */
  private static final int ENTRIES = ENTRIES_IN_FLIGHT + 4;

  /** {@code age} counts the entries since. */
  private record Step(long chain, int age) {}

  private static final Codec<Step> STEPS = Codec.of(Step.class);

  private final List<Step> steps = new ArrayList<>();

  void noteEntry() {
    steps.replaceAll(it -> new Step(it.chain(), it.age() + 1));
    steps.removeIf(it -> it.age() > ENTRIES);
  }

  /** The chain after each of them. */
  long[] chains() {
    return steps.stream().mapToLong(Step::chain).toArray();
  }

  @Override
  public void stepped(View view, byte[] delta) {
    if (Feature.CAUTIOUS_RESTORES.isOnAt(view.level())) {
      steps.add(new Step(view.chain(), 0));
    }
  }

  @Override
  public void jumped(View view) {
    steps.clear();
  }

  FrozenPart freeze() {
    return FrozenPart.of(STEPS, steps).onlyWith(Feature.CAUTIOUS_RESTORES);
  }

  void restore(DataInputStream in, int level) throws IOException {
    steps.clear();
    steps.addAll(Feature.CAUTIOUS_RESTORES.isOnAt(level) ? STEPS.readAll(in) : List.of());
  }
}
