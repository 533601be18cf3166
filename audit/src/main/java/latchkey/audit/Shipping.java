package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.audit.Members.Member;
import latchkey.runtime.Loop;

/** Copies compressed bytes to members, as they are. For the loop alone. */
record Shipping(Loop loop, OwnDisk own) {
  /** Lengthens each segment of the member's that is longer here. Nobody waits for that. */
  void catchUp(Member member) {
    if (member.isCatchingUp || !member.answers() || member.isFull()) {
      return;
    }
    member.isCatchingUp = true;
    CompletableFuture<?> read = completedFuture(null);
    var sent = new ArrayList<CompletableFuture<?>>();
    for (var tail : member.tails.entrySet()) {
      var wanted = new Tail(tail.getKey(), tail.getValue());
      // One read at a time, but all the syncs at once.
      var next = read.handle((_, _) -> wanted).thenCompose(own::after);
      sent.add(deliver(next, member));
      read = next;
    }
    CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
        .whenCompleteAsync((_, _) -> member.isCatchingUp = false, loop);
  }

  /**
   * Sends the next piece that the member lacks, if there is one, and gives it once it is synced.
   */
  CompletableFuture<Optional<Piece>> send(String segment, Member to) {
    return deliver(own.after(new Tail(segment, to.tails.getOrDefault(segment, 0L))), to);
  }

  private CompletableFuture<Optional<Piece>> deliver(
      CompletableFuture<Optional<Piece>> read, Member to) {
    return read.thenComposeAsync(
        next ->
            next.isEmpty() ? completedFuture(next) : deliver(next.get(), to).thenApply(_ -> next),
        loop);
  }

  private static CompletableFuture<?> deliver(Piece piece, Member to) {
    return to.watched(to.holder.append(piece, false))
        .thenRun(() -> to.tails.merge(piece.segment(), piece.end(), Math::max));
  }
}
