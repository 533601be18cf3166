package latchkey.store.witness;

import static latchkey.model.LeaseTimes.DEADLINE_AFTER_A_HEAL_MS;
import static latchkey.model.LeaseTimes.DEADLINE_MS;
import static latchkey.model.LeaseTimes.OUTLINES_AFTER_A_HEAL_MS;

import java.util.ArrayDeque;
import java.util.Deque;
import latchkey.consensus.Replica;
import latchkey.feed.Mirror;
import latchkey.runtime.Loop;
import latchkey.store.StoreCommand;
import latchkey.store.StoreState;
import latchkey.wire.Feature;

/**
 * The changes that a connected witness has heard of, and is slow to get. It asks for their outline,
 * and enforces that at their deadline (P6), so that only those whom they may hit are refused. If
 * not even that has come, it commits their index, and no cut that follows gives a lease without
 * them. Call it on the leader's loop.
 */
final class OverdueChanges {
  /** Changes that come sooner need no outline. */
  private static final long PATIENCE_MS = 500;

  private static final long TIME_FOR_AN_OUTLINE_MS = 3000;

  /** A change is saved a while before a round names it, and a cut comes a while after the last. */
  private static final long MAY_BE_DUE_MS = 1100;

  private record Named(long index, long atMs) {}

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Mirror mirror;
  private final HandedPages handed;
  private final Deque<Named> named = new ArrayDeque<>();
  private long cutAtMs = Long.MIN_VALUE / 2;
  private long connectedAtMs = Long.MIN_VALUE / 2;

  OverdueChanges(Loop loop, Replica<StoreCommand> replica, StoreState state, HandedPages handed) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.handed = handed;
    mirror = state.mirror;
  }

  /** The region is cut off now, or may have been until now. */
  void wasCut() {
    owe(lackedSince(connectedAtMs - MAY_BE_DUE_MS));
    cutAtMs = loop.monotonicMs();
    named.clear();
  }

  /**
   * A majority has answered a round that was sent at this time, and two members have this index.
   */
  void connected(long sentAtMs, long savedIndex) {
    if (!Feature.NOTICES_EVERYWHERE.isOnAt(state.level())) {
      return;
    }
    connectedAtMs = Math.max(connectedAtMs, sentAtMs);
    owe(lackedSince(sentAtMs - DEADLINE_MS));
    if (savedIndex > mirror.outlined()) {
      named.add(new Named(savedIndex, loop.monotonicMs()));
    }
  }

  boolean needAnOutline() {
    long nowMs = loop.monotonicMs();
    return handed.outlinesAreDue()
        || (lackedSince(nowMs - PATIENCE_MS) != 0
            && nowMs >= cutAtMs + OUTLINES_AFTER_A_HEAL_MS - TIME_FOR_AN_OUTLINE_MS);
  }

  private void owe(long index) {
    if (index != 0 && connectedAtMs >= cutAtMs + OUTLINES_AFTER_A_HEAL_MS) {
      handed.enforceOutlines();
    }
    if (index > state.owedIndex() && connectedAtMs >= cutAtMs + DEADLINE_AFTER_A_HEAL_MS) {
      var _ = replica.submit(new StoreCommand.Overtaken(index));
    }
  }

  /** The highest index that was named by then and is still lacking, or 0. */
  private long lackedSince(long timeMs) {
    named.removeIf(it -> it.index() <= mirror.outlined());
    return named.stream().filter(it -> it.atMs() <= timeMs).mapToLong(Named::index).max().orElse(0);
  }
}
