package latchkey.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.audit.Members.Member;
import latchkey.link.Link;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets each of a server's batches synced on two machines (P13): its own and one member's, or two
 * members' while its own disk is bad. No one machine is waited for long (P12). For the loop alone.
 */
final class Keeper {
  /** A machine that has not answered by now is no longer counted on, and another is asked too. */
  static final long PATIENCE_MS = 200;

  static final long GIVE_UP_MS = 4000;

  private final Loop loop;
  private final Link link;
  private final Holder own;
  private final Members members;
  private volatile boolean ownIsBad;

  Keeper(Loop loop, Link link, Holder own, Members members) {
    this.link = link;
    this.loop = loop;
    this.own = own;
    this.members = members;
  }

  boolean ownIsBad() {
    return ownIsBad;
  }

  /**
   * Completes once enough machines have synced the batch. After a failure, some may have.
   *
   * @param withMembers whether it needs two machines; if not, the server's own disk alone
   */
  CompletableFuture<Void> keep(Batch batch, boolean vital, boolean withMembers) {
    return new Attempt(batch, vital, withMembers ? 2 : 1).start();
  }

  private final class Attempt {
    final Batch batch;
    final boolean vital;
    final int needed;
    final long startMs = loop.monotonicMs();
    final CompletableFuture<Void> kept = new CompletableFuture<>();
    final List<Member> tried = new ArrayList<>();

    /** Those that have been asked, have not answered, and are still expected to. */
    final List<Member> expected = new ArrayList<>();

    boolean expectsOwn = !ownIsBad;
    Loop.Timer timer = loop.schedule(PATIENCE_MS, this::losePatience);
    int unanswered = 1;
    int synced;

    Attempt(Batch batch, boolean vital, int needed) {
      this.batch = batch;
      this.vital = vital;
      this.needed = needed;
    }

    CompletableFuture<Void> start() {
      own.keep(batch, vital)
          .whenCompleteAsync(
              (_, failure) -> {
                ownIsBad = failure != null || loop.monotonicMs() - startMs > PATIENCE_MS;
                expectsOwn = false;
                answered(failure);
              },
              loop);
      askEnough();
      return kept;
    }

    void askEnough() {
      while (needed > 1 && synced + expected.size() + (expectsOwn ? 1 : 0) < needed) {
        Optional<Member> next = members.choose(tried);
        if (next.isEmpty()) {
          return;
        }
        ask(next.get());
      }
    }

    void ask(Member member) {
      tried.add(member);
      expected.add(member);
      unanswered++;
      new RemoteHolder(link, member.holder.id())
          .keep(batch, vital)
          .whenComplete(
              (_, failure) -> {
                if (expected.remove(member) && failure != null) {
                  member.shun();
                }
                answered(failure);
              });
    }

    void answered(@Nullable Throwable failure) {
      unanswered--;
      synced += failure == null ? 1 : 0;
      if (kept.isDone()) {
        return;
      }
      askEnough();
      if (synced >= needed) {
        timer.cancel();
        kept.complete(null);
      } else if (synced + unanswered < needed) {
        timer.cancel();
        kept.completeExceptionally(new IOException("too few machines took them: " + failure));
      }
    }

    void losePatience() {
      if (loop.monotonicMs() - startMs >= GIVE_UP_MS) {
        kept.completeExceptionally(new IOException("too few machines synced them in time"));
        return;
      }
      ownIsBad |= expectsOwn;
      expectsOwn = false;
      expected.forEach(Member::shun);
      expected.clear();
      timer = loop.schedule(PATIENCE_MS, this::losePatience);
      askEnough();
    }
  }
}
