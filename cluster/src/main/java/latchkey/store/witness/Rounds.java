package latchkey.store.witness;

import static java.util.function.Predicate.not;
import static latchkey.model.LeaseTimes.LEASE_MS;
import static latchkey.model.LeaseTimes.LONG_LEASE_MS;
import static latchkey.model.LeaseTimes.ROUND_PERIOD_MS;
import static latchkey.model.LeaseTimes.ROUND_TIMEOUT_MS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.directory.Applied;
import latchkey.directory.DirectoryClient;
import latchkey.directory.Uptake;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Publisher;
import latchkey.link.Link;
import latchkey.runtime.Gate;
import latchkey.runtime.HealthLog;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.StoreState;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * The witness's leader asks the directory's members for their index four times a second. {@link
 * ChangeFetcher} fetches what they reveal, and {@link RegionLease} turns the outcomes into leases.
 *
 * <p>A change is saved once two directory members have applied it, so a round that two of them
 * answer reveals every mark that was saved before the round was sent. A lease that ends less than 2
 * s after that send therefore ends before the deadline of any mark that the round missed (P6).
 *
 * <pre>
 * A round that                                              is
 * two members answer, once the mirror has what they named   confirmed
 * two members answer, but from another history, perhaps     a doubt; see Divergence
 * fewer answer in time, though this member's peers do       a miss
 * not even those answer, or a suspension interrupts         void
 * </pre>
 *
 * <p>The peers are asked because silence shows a cut only to a process that would have heard an
 * answer. A leader that is too busy for that gives no leases.
 *
 * <p>Servers send their changes through any member that they can reach. So a witness that reaches
 * only one has it ask another, and its region is cut only where it can save nothing either (P8).
 * While any member is silent, a round also asks every other source of changes. Those may lack saved
 * marks, so their answers confirm nothing.
 */
final class Rounds {
  private static final String CUT =
      "it hears from no majority of the directory in time, so its region is cut off";
  private static final String CUT_WHILE_BEHIND =
      "its region is cut off, and lacks even the outline of changes that were already due there, so it gives no leases until it has them";
  private static final String BEHIND =
      "it has not caught up with the directory in 10 s, and gives no leases. Its link is slow, or its marks have diverged";

  /** A process that is slower than this to hear a peer might not finish a handshake in a round. */
  private static final long ECHO_MS = ROUND_TIMEOUT_MS / 2;

  private static final long CATCH_UP_PATIENCE_MS = 10_000;

  /** Keeps connections ready: a follower's for when it leads, and a leader's for the next fetch. */
  private static final int PERIODS_BETWEEN_GREETINGS = 8;

  private final Loop loop;
  private final Link link;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Mirror mirror;
  private final Gate progress;
  private final long ceilingMs;
  private final Function<Boolean, Uptake> uptake;
  private final DirectoryClient directory;
  private final StoreClient own;
  private final List<String> peers;
  private final RegionLease lease;
  private final ChangeFetcher fetcher;
  private final OverdueChanges overdue;
  private final Divergence divergence;
  private final HealthLog health;

  private long reign = -1;
  private long periods;
  private @Nullable Round last;

  /** Whether some directory member had not answered the last round when this one was sent. */
  private boolean anySilent;

  /** Whether a majority answered the last round by themselves. */
  private boolean direct = true;

  /**
   * @param progress must be rechecked whenever the mirror moves
   * @param uptake is told whether an outline is needed
   */
  Rounds(
      Surroundings around,
      Replica<StoreCommand> replica,
      StoreState state,
      Function<Page, CompletableFuture<?>> commit,
      Publisher publisher,
      HandedPages handed,
      RegionLease lease,
      Gate progress,
      Function<Boolean, Uptake> uptake) {
    loop = around.loop();
    link = around.link();
    this.replica = replica;
    this.state = state;
    mirror = state.mirror;
    this.lease = lease;
    this.progress = progress;
    this.uptake = uptake;
    ceilingMs = around.settings().stalenessCeiling().toMillis();
    overdue = new OverdueChanges(loop, replica, state, handed);
    directory = new DirectoryClient(around);
    own = new StoreClient(around, around.layout().witnessOf(around.self().region()));
    peers = own.members().stream().filter(not(around.self().id()::equals)).toList();
    health = new HealthLog(loop, around.self().id());
    divergence = new Divergence(replica, state, publisher, health);
    fetcher =
        new ChangeFetcher(
            around, replica, mirror, commit, directory, lease, divergence, () -> anySilent);
  }

  void start() {
    loop.every(ROUND_PERIOD_MS, this::tick);
  }

  /** A new leader starts its first round at once. */
  void progressed() {
    if (replica.isLeader() && reign != replica.reign()) {
      reign = replica.reign();
      lease.beganToLead();
      if (confirmationAgeMs() > LONG_LEASE_MS) {
        overdue.wasCut();
      }
      tick();
    }
  }

  /** Of the newest confirmation in the log. */
  long confirmationAgeMs() {
    return replica.nowMs() - state.confirmedAtMs();
  }

  private void tick() {
    if (replica.isLeader()) {
      anySilent = last != null && last.directAnswers < directory.members().size();
      last = new Round();
      last.send(anySilent || lease.state() != RegionLease.State.CONNECTED);
      fetcher.watchTheLocalMember();
    } else {
      lease.followed(isADialAnswered() && confirmationAgeMs() > LEASE_MS);
    }
    if (periods++ % PERIODS_BETWEEN_GREETINGS == 0) {
      directory.members().forEach(directory::greet);
    }
  }

  private boolean isADialAnswered() {
    return directory.members().stream().anyMatch(link::isShakingHands);
  }

  private final class Round {
    final long sentAtMs = loop.monotonicMs();
    final long sentAtGroupMs = replica.nowMs();
    final long sentInReign = replica.reign();
    final RoundAnswers answers = new RoundAnswers(divergence, mirror.index());

    /** The sources that have told their index, whether or not that counts toward a majority. */
    final Set<String> heard = new HashSet<>();

    /** The highest index that any source gave. */
    long revealed;

    int directAnswers;
    boolean decided;

    /** Whether this process is known to have been able to hear an answer. */
    boolean listened;

    void send(boolean toEverySource) {
      Uptake reached = uptake.apply(overdue.needAnOutline());
      for (String member : directory.members()) {
        directory.applied(member, reached).thenAccept(applied -> answeredDirectly(member, applied));
        if (!direct && Feature.ROUNDS_THROUGH_A_MEMBER.isOnAt(mirror.level())) {
          directory
              .appliedByAPeerOf(member)
              .thenAccept(peer -> count(peer.member(), peer.applied()));
        }
      }
      // At the first level, a source may run a release that gives its marks to no other region.
      if (toEverySource && Feature.MARKS_FROM_ANY_SOURCE.isOnAt(mirror.level())) {
        for (String source : fetcher.sources()) {
          directory.describe(source).thenAccept(status -> told(source, status.markIndex()));
        }
      }
      // Only the first miss after a full answer goes without this proof.
      listened = !toEverySource;
      if (toEverySource) {
        for (String peer : peers) {
          own.describe(peer).thenRun(() -> listened |= loop.monotonicMs() - sentAtMs <= ECHO_MS);
        }
      }
      loop.schedule(ROUND_TIMEOUT_MS, this::timeUp);
    }

    boolean isOfThisReign() {
      return sentInReign == replica.reign();
    }

    void answeredDirectly(String member, Applied applied) {
      directAnswers++;
      if (!divergence.isShownBy(applied)) {
        told(member, applied.index());
      }
      count(member, applied);
    }

    void told(String source, long index) {
      if (isOfThisReign()) {
        heard.add(source);
        fetcher.offer(source, index);
        reveal(index);
      }
    }

    void reveal(long index) {
      revealed = Math.max(revealed, index);
      lease.heardOf(index);
    }

    void count(String member, Applied applied) {
      if (!isOfThisReign() || !answers.add(member, applied)) {
        return;
      }
      reveal(applied.index());
      if (answers.hasMajority()) {
        lease.answered(sentAtMs);
        fetcher.agreedOn(answers.indexOfTwo());
      }
      if (!decided && answers.areEnough()) {
        decided = true;
        catchUpTo(answers.highestIndex());
      }
    }

    void catchUpTo(long index) {
      if (!lease.isCut()) {
        overdue.connected(sentAtMs, Math.min(index, fetcher.agreedIndex()));
      }
      progress
          .await(() -> mirror.outlined() >= index, CATCH_UP_PATIENCE_MS)
          .thenAccept(this::confirm);
      fetcher.hurryTo(index, answers);
    }

    void confirm(boolean caughtUp) {
      if (!isOfThisReign()) {
        return;
      }
      if (!caughtUp) {
        health.unwell(BEHIND);
        return;
      }
      health.well();
      var logged = replica.submit(new StoreCommand.Confirm(sentAtGroupMs));
      // Only the ceiling needs the entry. Beside an old one, a lease would make servers refuse.
      if (confirmationAgeMs() > ceilingMs / 2) {
        logged.thenRun(() -> lease.confirmed(sentAtMs));
      } else {
        lease.confirmed(sentAtMs);
      }
    }

    void timeUp() {
      if (!isOfThisReign()) {
        return;
      }
      direct = directAnswers >= 2;
      fetcher.roundEnded(heard, answers.hasMajority() || revealed > mirror.index());
      if (answers.hasMajority() && answers.castDoubt()) {
        divergence.notRuledOut();
      } else if (answers.hasMajority()) {
        divergence.ruledOut();
      } else if (listened && !lease.wasSuspendedSince(sentAtMs)) {
        miss();
      }
    }

    void miss() {
      lease.missed();
      if (isADialAnswered()) {
        lease.mayHaveHealed();
      }
      if (answers.anyContradicts()) {
        divergence.found();
      } else if (lease.isCut()) {
        health.unwell(mirror.outlined() < state.owedIndex() ? CUT_WHILE_BEHIND : CUT);
        overdue.wasCut();
        lease.renewInACut(sentAtMs);
      }
    }
  }
}
