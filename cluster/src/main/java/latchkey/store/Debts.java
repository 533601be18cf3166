package latchkey.store;

import java.util.ArrayDeque;
import java.util.Deque;
import latchkey.consensus.Replica;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;

/**
 * Commits the index of changes that a connected witness still lacks at their deadline (P6). A cut
 * that follows does not excuse them, and any of them may revoke any shell. So the witness then
 * gives no lease until it has them. Call it on the leader's loop.
 */
final class Debts {
  private static final long CONNECTED_MS = 2000;
  private static final long HEALED_MS = 10_000;

  private record Named(long index, long atMs) {}

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Deque<Named> named = new ArrayDeque<>();
  private long cutAtMs = Long.MIN_VALUE / 2;

  Debts(Loop loop, Replica<StoreCommand> replica, StoreState state) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
  }

  /** The region is cut off now, or may have been until now. */
  void wasCut() {
    cutAtMs = loop.monotonicMs();
    named.clear();
  }

  /**
   * A majority has answered a round that was sent at this time, and two members have this index.
   */
  void connected(long sentAtMs, long savedIndex) {
    long overdue = 0;
    while (!named.isEmpty() && named.element().atMs() <= sentAtMs - CONNECTED_MS) {
      overdue = Math.max(overdue, named.remove().index());
    }
    if (overdue > Math.max(state.mirror.known(), state.owedIndex())
        && sentAtMs >= cutAtMs + HEALED_MS
        && Feature.NOTICES_EVERYWHERE.isOnAt(state.level())) {
      var _ = replica.submit(new StoreCommand.Overtaken(overdue)); // Or else at the next round.
    }
    if (savedIndex > state.mirror.known()) {
      named.add(new Named(savedIndex, loop.monotonicMs()));
    }
  }
}
