package latchkey.server.audit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Records that wait for the log's loop, in order. Each device thread has an inbox of its own, so
 * that it shares a lock only with that loop, which holds it for a moment once in each batch. Hold
 * the inbox's lock from {@link #open} until the record is added.
 */
final class Inbox {
  /** One tray is being filled, one stored, and one settled. */
  private static final int MOST_SPARE = 3;

  private final Executor home;

  /** From the oldest. None is empty, and all but the last are full. */
  private final Deque<Tray> waiting = new ArrayDeque<>();

  private final Deque<Tray> spare = new ArrayDeque<>();

  /** {@code home} tells the waiters. */
  Inbox(Executor home) {
    this.home = home;
  }

  /** The tray for the next record. */
  Tray open() {

    Tray last = waiting.peekLast();
    if (last == null || last.bytes >= Tray.FULL_BYTES) {
      last = spare.isEmpty() ? new Tray() : spare.pop();
      waiting.add(last);
    }
    return last;
  }

  synchronized long dueMs() {
    long dueMs = Long.MAX_VALUE;
    for (Tray tray : waiting) {
      dueMs = Math.min(dueMs, tray.dueMs);
    }
    return dueMs;
  }

  /** More trays than one are too many bytes to be held back, so this need not look at them. */
  synchronized boolean isUrgent() {
    return !waiting.isEmpty() && waiting.getFirst().isUrgent;
  }

  synchronized boolean isAwaited() {
    return !waiting.isEmpty() && waiting.getFirst().awaited > 0;
  }

  /** The oldest tray, to which nothing more is then added. */
  synchronized @Nullable Tray take() {
    return waiting.poll();
  }

  /** Gives back a tray that was taken. The inbox's thread is woken only if somebody waits there. */
  void settle(Tray tray, boolean kept) {
    if (tray.hasWaiters) {
      long ns = System.nanoTime();
      home.execute(() -> { long n = latchkey.audit.Hops.note("toDevice", ns); settleHere(tray, kept); latchkey.audit.Hops.note("settle", n); });
    } else {
      settleHere(tray, kept);
    }
  }

  private void settleHere(Tray tray, boolean kept) {
    boolean wasSmall = tray.bytes < Tray.FULL_BYTES;
    tray.settle(kept);
    synchronized (this) {
      if (wasSmall && spare.size() < MOST_SPARE) {
        spare.push(tray);
      }
    }
  }
}
