package latchkey.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.audit.Members.Member;
import latchkey.link.Lane;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Gets each of a server's batches synced on two machines (P13): its own and one member's, or two
 * members' while its own disk is bad, or no member is known to be on another machine. No one
 * machine is waited for long (P12). For the loop alone.
 */
final class Keeper {
  /** A machine that has not answered by now is no longer counted on, and another is asked too. */
  static final long PATIENCE_MS = 200;

  static final long GIVE_UP_MS = 4000;

  private final Loop loop;
  private static final long SLOW_NEWS_MS = 10_000;

  private final Outflow outflow;
  private final Holder own;
  private final Members members;
  private volatile boolean ownIsBad;

  /** An idle server may not write again, so a write that was only slow is soon old news. */
  private volatile long reportedUntilMs;

  Keeper(Channel channel, Holder own, Members members) {

    loop = channel.loop();
    outflow = new Outflow(channel, own, it -> reach(it, channel));
    this.own = own;
    this.members = members;
  }

  private static RemoteHolder reach(Member member, Channel channel) {
    boolean hasOwnLane = Feature.RECORDS_LANE.isOnAt(channel.level().getAsInt()) && Hops.slot() != 1 && Hops.slot() != 2;
    return new RemoteHolder(
        channel.link(), member.holder.id(), hasOwnLane ? Lane.RECORDS : Lane.AUDIT);
  }

  boolean ownIsBad() {
    return ownIsBad && loop.monotonicMs() < reportedUntilMs;
  }

  /** Completes once two machines have synced the batch. After a failure, some may have. */
  CompletableFuture<Void> keep(Batch batch, boolean vital) {
    return new Attempt(batch, vital).start();
  }

  private record OwnAnswer(long atMs, @Nullable Throwable failure) {}

  private final class Attempt {
    final Batch batch;
    final boolean vital;

    final long startMs = loop.monotonicMs();
    final CompletableFuture<Void> kept = new CompletableFuture<>();
    final List<Member> tried = new ArrayList<>();

    /** Those that have been asked, have not answered, and are still expected to. */
    final List<Member> expected = new ArrayList<>();

    /** Those that were waited for in vain, and have not answered since. */
    final List<Member> overdue = new ArrayList<>();

    boolean expectsOwn = !ownIsBad;
    Loop.Timer timer = loop.schedule(PATIENCE_MS, this::losePatience);
    final List<Member> unanswered = new ArrayList<>();
    final List<Member> synced = new ArrayList<>();
    boolean ownIsUnanswered = true;
    boolean ownHasSynced;

    // The disk's thread sets the first and then reads the second. The loop does the reverse.
    volatile @Nullable OwnAnswer ownAnswer;
    volatile boolean wakesForOwn;

    Attempt(Batch batch, boolean vital) {
      this.batch = batch;
      this.vital = vital;
    }

    /** Whether those that have synced would be enough, with these too. */
    boolean suffice(boolean withOwn, List<Member> more) {
      boolean here = ownHasSynced || withOwn;
      var holders = new ArrayList<>(synced);
      holders.addAll(more);
      return members.areOnTwoMachines(here, holders);
    }

    /** The own disk starts first, and syncs while the batch is compressed. */
    CompletableFuture<Void> start() {
      List<Member> first = chooseEnough();
      boolean streams = !first.isEmpty();
      if (streams) {
        outflow.turnTo(first, batch);
      }
      reportedUntilMs = Long.MAX_VALUE;
      wakesForOwn = first.isEmpty();
      long ns = Hops.note("format", Hops.startedNs);
      own.keep(batch, vital).whenComplete((_, failure) -> { Hops.note("own", ns); ownEnded(failure); });
      Piece piece = streams ? outflow.pack(batch) : null;
      first.forEach(member -> ask(member, piece));
      return kept;
    }

    /** For any thread. A success decides nothing until a member answers, so it wakes nobody. */
    void ownEnded(@Nullable Throwable failure) {
      ownAnswer = new OwnAnswer(loop.monotonicMs(), failure);
      if (wakesForOwn || failure != null) {
        loop.execute(this::hearOwn);
      }
    }

    /** Takes the own disk's answer, now or as soon as it comes. */
    void hearOwn() {
      wakesForOwn = true;
      OwnAnswer answer = ownAnswer;
      if (answer == null || !ownIsUnanswered) {
        return;
      }
      ownHasSynced = answer.failure() == null;
      ownIsBad = !ownHasSynced || answer.atMs() - startMs > PATIENCE_MS;
      reportedUntilMs = ownHasSynced ? answer.atMs() + SLOW_NEWS_MS : Long.MAX_VALUE;
      expectsOwn = false;
      ownIsUnanswered = false;
      answered(answer.failure());
    }

    /** Those that it gives must be asked. */
    List<Member> chooseEnough() {
      var chosen = new ArrayList<Member>(2);
      while (!suffice(expectsOwn, expected)) {
        Member next = members.choose(tried).orElse(null);
        if (next == null) {
          break;
        }
        tried.add(next);
        expected.add(next);
        chosen.add(next);
        unanswered.add(next);
      }
      return chosen;
    }

    void askEnough() {
      chooseEnough().forEach(member -> ask(member, null));
    }

    void ask(Member member, @Nullable Piece piece) {
      long ns = System.nanoTime();
      outflow
          .send(member, piece, batch, vital)
          .whenComplete(
              (_, failure) -> {
                Hops.note("member", ns);
                hearOwn();
                if ((expected.remove(member) || overdue.remove(member)) && failure != null) {
                  member.shun();
                }
                unanswered.remove(member);
                if (failure == null) {
                  synced.add(member);
                  shunThoseOvertakenBy(member);
                }
                answered(failure);
              });
    }

    /**
     * When this server or all of its members are slow, a turn to another member gains nothing, and
     * costs both of them a new segment.
     */
    void shunThoseOvertakenBy(Member quicker) {
      if (overdue.isEmpty()) {
        return;
      }
      List<Member> slower =
          tried.subList(0, tried.indexOf(quicker)).stream().filter(overdue::contains).toList();
      slower.forEach(Member::shun);
      overdue.removeAll(slower);
    }

    void answered(@Nullable Throwable failure) {

      if (kept.isDone()) {
        return;
      }
      askEnough();
      if (suffice(false, List.of())) {
        timer.cancel();
        kept.complete(null);
      } else if (!suffice(ownIsUnanswered, unanswered)) {
        timer.cancel();
        kept.completeExceptionally(new IOException("too few machines took them: " + failure));
      }
    }

    void losePatience() {
      hearOwn();
      if (kept.isDone()) {
        return;
      }
      if (loop.monotonicMs() - startMs >= GIVE_UP_MS) {
        kept.completeExceptionally(new IOException("too few machines synced them in time"));
        return;
      }
      ownIsBad |= expectsOwn;
      expectsOwn = false;
      overdue.addAll(expected);
      expected.clear();
      timer = loop.schedule(PATIENCE_MS, this::losePatience);
      askEnough();
    }
  }
}
