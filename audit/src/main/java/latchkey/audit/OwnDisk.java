package latchkey.audit;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * This machine's records, for reading. Its disk may hang, so every answer has a time limit. Any
 * thread may ask.
 */
final class OwnDisk {
  private static final long STOCK_TIMEOUT_MS = 2000;
  private static final long TIMEOUT_MS = 10_000;

  /** A disk that has given no stock for so long is bad. Its files take longer to read at first. */
  private static final long BAD_AFTER_MS = 3000;

  private static final long BAD_AT_START_AFTER_MS = 30_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Holder holder;
  private volatile @Nullable Stock last;
  private volatile boolean lastWasPartial;
  private volatile long failingSinceMs = NEVER;

  OwnDisk(Loop loop, Holder holder) {
    this.loop = loop;
    this.holder = holder;
  }

  /** Empty while the files are being read for the first time, and while the disk fails. */
  CompletableFuture<Optional<Stock>> stock() {
    boolean partial = holder.hasUnnumbered();
    return within(STOCK_TIMEOUT_MS, holder.stock())
        .handle(
            (stock, failure) -> {
              last = failure == null ? stock : last;
              lastWasPartial = failure == null ? partial : lastWasPartial;
              failingSinceMs =
                  failure == null ? NEVER : Math.min(failingSinceMs, loop.monotonicMs());
              return Optional.ofNullable(stock);
            });
  }

  /** What it was last seen with. Empty until its files have been read. */
  Optional<Ranges> lastHeld() {
    return Optional.ofNullable(last).map(Stock::held);
  }

  /** Whether it has records that {@link #lastHeld} cannot name yet. */
  boolean hasUnnumbered() {
    return lastWasPartial;
  }

  boolean isSilent() {
    return loop.monotonicMs() - (last == null ? BAD_AT_START_AFTER_MS : BAD_AFTER_MS)
        > failingSinceMs;
  }

  boolean isBad() {
    return isSilent() || holder.hasUnreadableFiles();
  }

  CompletableFuture<Batch> read(Ranges wanted) {
    return within(TIMEOUT_MS, holder.read(wanted));
  }

  CompletableFuture<Optional<Parcel>> parcel(Ranges wanted, Ranges owed) {
    return within(TIMEOUT_MS, holder.parcel(wanted, owed));
  }

  CompletableFuture<Optional<Piece>> after(Tail tail) {
    return within(TIMEOUT_MS, holder.after(tail));
  }

  private <T> CompletableFuture<T> within(long limitMs, CompletableFuture<T> answer) {
    if (answer.isDone()) {
      return answer;
    }
    CompletableFuture<T> result = answer.copy();
    Loop.Timer timer =
        loop.schedule(
            limitMs, () -> result.completeExceptionally(new IOException("its disk hangs")));
    return result.whenComplete((_, _) -> timer.cancel());
  }
}
