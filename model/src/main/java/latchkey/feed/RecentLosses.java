package latchkey.feed;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A witness's {@link Losses} of its recent deltas. They are in memory only. For one thread. */
public final class RecentLosses implements Mirror.Listener {
  private static final int KEPT_BYTES = 8 << 20;
  private static final int BYTES_PER_DELTA = 96;

  /** More would be bulk themselves, and the server then needs the deltas for its lease. */
  private static final int MOST_KEYS = 65_536;

  /** The keys of a delta or a jump, and the chain of the view before it. */
  private record Kept(long chainBefore, LossKeys keys) {
    int bytes() {
      return BYTES_PER_DELTA + keys.size() * Integer.BYTES;
    }
  }

  private final Mirror mirror;

  /** By the index before. They lead without a gap to {@link #last}. */
  private final NavigableMap<Long, Kept> kept = new TreeMap<>();

  /** Most servers ask from the same few indexes. These all reach to the last one that is kept. */
  private final Map<Long, Optional<Losses>> answers = new HashMap<>();

  private long keptBytes;
  private View last;

  private RecentLosses(Mirror mirror) {
    this.mirror = mirror;
    last = mirror.view();
  }

  public static RecentLosses of(Mirror mirror) {
    var losses = new RecentLosses(mirror);
    mirror.noteIn(losses);
    mirror.listen(losses);
    return losses;
  }

  /**
   * Those of all the deltas from this index up to the mirror's. Empty if they cannot be told, or if
   * the asker had another chain at that index.
   */
  public Optional<Losses> after(long index, long chain) {
    View view = mirror.view();
    if (index == view.index() && chain == view.chain()) {
      return Optional.of(new Losses(index, index, chain, new byte[0]));
    }
    Kept next = kept.get(index);
    return next != null && next.chainBefore() == chain && last.index() == view.index()
        ? answers.computeIfAbsent(index, this::unionAfter)
        : Optional.empty();
  }

  private Optional<Losses> unionAfter(long index) {
    LossKeys keys =
        LossKeys.of(
            kept.tailMap(index, true).values().stream().flatMapToInt(it -> it.keys().stream()));
    return keys.size() > MOST_KEYS
        ? Optional.empty()
        : Optional.of(new Losses(index, mirror.index(), mirror.view().chain(), keys.encode()));
  }

  /** The mirror tells of each delta that it accepts by {@link #keep}. */
  @Override
  public void stepped(View view, byte[] delta) {}

  @Override
  public void jumped(View view) {
    keep(last, JumpLosses.of(last, view));
  }

  /** The mirror has just moved on from this view. The keys are null if they cannot be told. */
  void keep(View before, @Nullable LossKeys keys) {
    answers.clear();
    if (keys == null || last.index() != before.index()) {
      kept.clear();
      keptBytes = 0;
    }
    last = mirror.view();
    if (keys == null) {
      return;
    }
    var entry = new Kept(before.chain(), keys);
    kept.put(before.index(), entry);
    keptBytes += entry.bytes();
    while (keptBytes > KEPT_BYTES) {
      keptBytes -= requireNonNull(kept.pollFirstEntry()).getValue().bytes();
    }
  }
}
