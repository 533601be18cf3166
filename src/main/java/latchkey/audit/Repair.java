package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import latchkey.audit.Members.Member;
import latchkey.consensus.Done;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that some other member holds each record that this machine does. Servers and members
 * all run it, so every record comes to be on two members, and is again after any loss. For the loop
 * alone.
 */
final class Repair {
  /** A round starts no new copy after this long, so that it soon looks at newer records. */
  private static final long ROUND_MS = 1000;

  private final Loop loop;
  private final Holder own;
  private final Members members;
  private final LongSupplier oldestKeptMs;
  private final boolean searched;

  /** What the last round saw. Only that is copied, since newer records may be on their way. */
  private Ranges seen = Ranges.NONE;

  private Ranges seenBefore = Ranges.NONE;
  private @Nullable Ranges atStart;

  /** Past the retention. A copy would only bring back what a member has deleted. */
  private Ranges expired = Ranges.NONE;

  private Ranges owed = Ranges.NONE;

  /** {@code searched} says whether this machine is a store member, and so answers searches. */
  Repair(Loop loop, Holder own, Members members, LongSupplier oldestKeptMs, boolean searched) {
    this.searched = searched;
    this.loop = loop;
    this.own = own;
    this.members = members;
    this.oldestKeptMs = oldestKeptMs;
  }

  /** The records that the last round left with no other copy. */
  long owed() {
    return owed.count();
  }

  /** Call it just after the members were polled, with what this machine holds. Never fails. */
  CompletableFuture<?> round(Ranges held) {
    atStart = atStart == null ? held : atStart;
    owed = seen.within(held).minus(covered()).minus(expired);
    if (members.unheard() > (searched ? 0 : 1)) {
      owed = owed.minus(atStart);
    }
    Ranges older = seenBefore;
    seenBefore = seen;
    seen = held;
    return copyUntil(loop.monotonicMs() + ROUND_MS, older).exceptionally(_ -> Done.DONE);
  }

  /**
   * A member that has just fallen silent is given time to come back. But a search reaches only
   * members, so what it alone held is sent to another at once by whoever wrote it.
   */
  private Ranges covered() {
    return searched
        ? members.heldByOne(_ -> true)
        : members.heldByOne(Member::answers).plus(members.heldByTwo(_ -> true));
  }

  private CompletableFuture<Done> copyUntil(long endMs, Ranges older) {
    Member to = members.choose(List.of()).orElse(null);
    if (owed.isEmpty() || loop.monotonicMs() > endMs || to == null || to.isFull()) {
      return completedFuture(Done.DONE);
    }
    Ranges newer = owed.minus(older);
    return own.read(newer.isEmpty() ? owed : newer)
        .thenComposeAsync(
            batch ->
                batch.isEmpty()
                    ? completedFuture(Done.DONE)
                    : send(unexpired(batch), to)
                        .thenRun(() -> owed = owed.minus(batch.ranges()))
                        .thenCompose(_ -> copyUntil(endMs, older)),
            loop);
  }

  private Batch unexpired(Batch batch) {
    long oldestMs = oldestKeptMs.getAsLong();
    if (batch.extent().oldestMs() >= oldestMs) {
      return batch;
    }
    Batch kept = Batch.of(batch.records().stream().filter(it -> it.timeMs() >= oldestMs).toList());
    expired = expired.plus(batch.ranges().minus(kept.ranges()));
    return kept;
  }

  private static CompletableFuture<Done> send(Batch batch, Member to) {
    if (batch.isEmpty()) {
      return completedFuture(Done.DONE);
    }
    return to.holder
        .keep(batch, false)
        .thenApply(_ -> Done.DONE)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                to.shun();
              }
            });
  }
}
