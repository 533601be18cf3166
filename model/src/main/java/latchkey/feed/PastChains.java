package latchkey.feed;

import java.util.ArrayList;
import java.util.List;

/** The {@link Chain}s of a mirror's last million views, which outlast their deltas by far. */
final class PastChains {
  private static final int PER_BLOCK = 4096;
  private static final int MOST_BLOCKS = 256;

  private final List<long[]> blocks = new ArrayList<>();
  private long first;
  private long next;

  PastChains(View oldest) {
    first = oldest.index();
    add(oldest);
  }

  /** It must follow the last one. */
  void add(View view) {
    next = view.index() + 1;
    int place = (int) ((view.index() - first) % PER_BLOCK);
    if (place == 0) {
      blocks.add(new long[PER_BLOCK]);
    }
    blocks.getLast()[place] = view.chain();
    if (blocks.size() > MOST_BLOCKS) {
      blocks.removeFirst();
      first += PER_BLOCK;
    }
  }

  long at(long index) {
    return index < first || index >= next
        ? Chain.UNKNOWN
        : blocks.get((int) ((index - first) / PER_BLOCK))[(int) ((index - first) % PER_BLOCK)];
  }
}
