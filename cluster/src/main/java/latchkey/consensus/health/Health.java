package latchkey.consensus.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import latchkey.consensus.MemberStatus;
import latchkey.consensus.Position;
import latchkey.consensus.health.Ailment.Kind;
import latchkey.consensus.health.Condition.Doubt;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches one run of a member, and makes it give up the lead when it is unwell and both its
 * followers are not (P12).
 *
 * <p>Raft replaces only a leader that is silent, and one with a hung disk or hardly any CPU still
 * sends heartbeats. A member cannot tell from itself alone whether another would do better: where
 * the three share a busy host or a slow disk, an election would only add to the wait. So a leader
 * that feels unwell asks its followers how they are. A leader whose messages lag cannot act in
 * time, so the followers replace one that both of them {@link LeaderWatch doubt}. Nothing here
 * bears on safety.
 *
 * <p>Its loop should have no other work, because the loop's lateness is taken for a lack of CPU.
 * Any thread may call the public methods.
 */
public final class Health {
  /** The member that is watched. These are called on the loop, and none may block. */
  public interface Member {
    /** The term that it leads, or 0. */
    long leadingTerm();

    /** Whether it has caught up, and takes part in Raft. */
    boolean isAble();

    /** How long a task has been waiting for its main loop. */
    long stuckMs();

    long appliedIndex();

    /**
     * May fail, and may complete on any thread. For a peer whose release does not know the
     * question, it fails with {@link UnsupportedOperationException}.
     */
    CompletableFuture<Condition> ask(String peer, long timeoutMs);

    /** Stops leading that term for good, and asks the successor to stand at once. */
    void resign(long term, String successor);

    /** The end of its log. */
    Position log();

    /** Asks a follower of that term to stand at once. */
    void urgeToStand(String peer, long term);
  }

  private record Report(String peer, Condition condition, long askedAtMs) {}

  private static final Logger LOG = LoggerFactory.getLogger(Health.class);
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final Comparator<Report> BEST_FIRST =
      Comparator.comparing((Report report) -> !report.condition().rested())
          .thenComparingLong(report -> report.condition().longestSyncMs());

  private static final int STARVED_PERCENT = 65;
  private static final int SHORT_OF_CPU_PERCENT = 40;

  /** Of the short window. A starved process takes long to ask, so it begins before it is sure. */
  private static final int SUSPECT_PERCENT = 25;

  /** A well leader asks too: that times its links, and a starved one has no CPU for a first use. */
  private static final long ROUTINE_QUESTION_MS = 250;

  /** A follower asks only to time its links. */
  private static final long FOLLOWERS_QUESTION_MS = 1000;

  private static final long URGENT_QUESTION_MS = 40;
  private static final long QUICK_QUESTION_MS = 5;
  private static final int QUICK_QUESTIONS = 8;

  /** The log calls a member well again once it has shown no ailment for this long. */
  private static final long RECOVERY_MS = 5000;

  /**
   * If it is the leader's work that makes a member ill, each would fall ill in turn. So a member
   * that has handed over takes the lead from another this soon only in an emergency.
   */
  private static final long REST_MS = 60_000;

  private final String self;
  private final List<String> peers;
  private final Loop loop;
  private final Member member;
  private final long electionMs;
  private final long overdueMs;
  private final long slowRoundTripMs;
  private final long shortWindowMs;
  private final long longWindowMs;
  private final Vitals vitals;
  private final LeaderWatch leader;
  private final ApplyLag applyLag = new ApplyLag();
  private final Map<String, Report> reports = new TreeMap<>();
  private final Map<String, RoundTrip> roundTrips = new HashMap<>();
  private final Map<String, Position> acknowledged = new ConcurrentHashMap<>();
  private final Set<String> unanswered = new HashSet<>();

  private long askedAtMs = NEVER;
  private long calmAtMs = NEVER;
  private long ailingAtMs = NEVER;
  private long leadingAtMs = NEVER;
  private long resignedTerm;
  private long deposedTerm;
  private boolean unwell;
  private long lastRoundTripMs;
  private volatile long usualRoundTripMs;
  private volatile long stuckMs;
  private volatile long behindMs;
  private volatile @Nullable Ailment worst;
  private volatile long resignedAtMs = NEVER;

  /** From handing over until it has shown no ailment for one election time-out. */
  private volatile boolean recovering;

  /** Every limit is in proportion to the silence after which the group holds an election. */
  public Health(String self, List<String> peers, long electionMs, Loop loop, Member member) {
    this.self = self;
    this.peers = peers;
    this.loop = loop;
    this.member = member;
    this.electionMs = electionMs;
    overdueMs = Math.min(electionMs * 3 / 4, 750);
    slowRoundTripMs = electionMs * 3 / 8;
    peers.forEach(peer -> roundTrips.put(peer, new RoundTrip()));
    shortWindowMs = electionMs * 3 / 2;
    longWindowMs = electionMs * 5;
    vitals = new Vitals(loop.monotonicMs(), Math.max(longWindowMs, MemberStatus.WINDOW_MS));
    leader = new LeaderWatch(loop, electionMs, peer -> member.ask(peer, longWindowMs));
  }

  public void start() {
    loop.every(Vitals.PULSE_MS, this::look);
  }

  /** Precedes each write to the log. */
  public void syncBegan() {
    vitals.syncBegan(loop.monotonicMs());
  }

  /** Follows once that write is synced and in the promise record. */
  public void syncEnded() {
    vitals.syncEnded(loop.monotonicMs());
  }

  public long slowestSyncMs() {
    return vitals.longestSyncMs(loop.monotonicMs(), MemberStatus.WINDOW_MS);
  }

  /** The worst of its present ailments, in words for an operator. */
  public @Nullable String ailment() {
    Ailment now = worst;
    return now == null ? null : now.toString();
  }

  public void heardLeader(String id, long term, long committedIndex) {
    leader.heard(id, term);
    applyLag.committed(committedIndex);
  }

  /** This follower has synced the log up to here. */
  public void acknowledged(String peer, Position last) {
    acknowledged.put(peer, last);
  }

  /** This peer's connection has closed. If it led, it is asked at once whether it still lives. */
  public void lost(String peer) {
    loop.execute(
        () -> {
          if (peer.equals(leader.leader()) && leader.isHeard()) {
            var _ =
                leader
                    .ask(loop.monotonicMs())
                    .whenComplete((_, _) -> compareDoubts(QUICK_QUESTIONS));
          }
        });
  }

  /** For {@link Overwork}, on the loop. A member that has lately handed over is passed over. */
  public void offerTheLead(String peer, String because) {
    long term = member.leadingTerm();
    Report report = reports.get(peer);
    if (term > resignedTerm
        && report != null
        && isSound(report.condition())
        && report.condition().rested()) {
      resign(term, peer, because);
    }
  }

  /** The other follower may find the leader gone a moment later. */
  private void compareDoubts(int times) {
    askedAtMs = NEVER;
    look();
    if (times > 1 && leader.doubtedTerm() > deposedTerm) {
      loop.schedule(QUICK_QUESTION_MS, () -> compareDoubts(times - 1));
    }
  }

  /**
   * A member that has handed over leaves elections to the others until it is well. If they elect
   * nobody it stands after all, because its log may be the only one that can win.
   */
  public boolean mayStand() {
    long ledAtMs = Math.max(leader.heardAtMs(), resignedAtMs);
    return !recovering || loop.monotonicMs() - ledAtMs > 4 * electionMs;
  }

  public Condition condition() {
    long nowMs = loop.monotonicMs();
    long doubted = leader.doubtedTerm();
    return new Condition(
        vitals.longestSyncMs(nowMs, shortWindowMs),
        vitals.stalledPercent(nowMs, shortWindowMs),
        Math.max(stuckMs, behindMs),
        usualRoundTripMs,
        member.isAble() && !recovering,
        nowMs - resignedAtMs > REST_MS,
        doubted == 0
            ? Optional.empty()
            : Optional.of(new Doubt(doubted, member.log(), leader.isHeard())));
  }

  private void look() {
    long nowMs = loop.monotonicMs();
    vitals.pulse(nowMs);
    long term = member.leadingTerm();
    leadingAtMs = term == 0 ? leadingAtMs : nowMs;
    // If it is the leader's work that makes it slow, the lead must not go round and round.
    leader.look(nowMs, nowMs - leadingAtMs > RECOVERY_MS ? lastRoundTripMs : Long.MAX_VALUE);
    stuckMs = member.stuckMs();
    behindMs = applyLag.ms(member.appliedIndex(), nowMs);
    List<Ailment> ailments = ailments(nowMs);
    boolean calm =
        ailments.isEmpty()
            && vitals.stalledPercent(nowMs, shortWindowMs) < SUSPECT_PERCENT
            && lastRoundTripMs < slowRoundTripMs;
    if (calm) {
      calmAtMs = nowMs;
    }
    if (term > resignedTerm) {
      handOverIfBetter(term, ailments, nowMs);
    }
    long gapMs =
        term <= resignedTerm
            ? leader.doubtedTerm() == 0 ? FOLLOWERS_QUESTION_MS : URGENT_QUESTION_MS
            : calm && behindMs < electionMs ? ROUTINE_QUESTION_MS : URGENT_QUESTION_MS;
    if (nowMs - askedAtMs >= gapMs) {
      askPeers(nowMs);
    }
    note(ailments, nowMs);
  }

  /** The worst comes first. */
  private List<Ailment> ailments(long nowMs) {
    var found = new ArrayList<Ailment>(0);
    check(found, Kind.STARVED, vitals.stalledPercent(nowMs, shortWindowMs), STARVED_PERCENT);
    check(found, Kind.OVERDUE_SYNC, vitals.pendingSyncMs(nowMs), overdueMs);
    check(
        found,
        Kind.SHORT_OF_CPU,
        Math.min(
            vitals.stalledPercent(nowMs, longWindowMs),
            vitals.stalledPercent(nowMs, shortWindowMs)),
        SHORT_OF_CPU_PERCENT);
    check(found, Kind.SLOW_SYNCS, vitals.usualSyncMs(), overdueMs / 4);
    check(found, Kind.SLOW_LINKS, usualRoundTripMs, slowRoundTripMs);
    check(found, Kind.STUCK, stuckMs, 2 * electionMs);
    return found;
  }

  private static void check(List<Ailment> found, Kind kind, long size, long limit) {
    if (size >= limit) {
      found.add(new Ailment(kind, size));
    }
  }

  private void askPeers(long nowMs) {
    askedAtMs = nowMs;
    for (String peer : peers) {
      if (unanswered.add(peer)) {
        member
            .ask(peer, longWindowMs)
            .whenCompleteAsync(
                (condition, failure) -> {
                  unanswered.remove(peer);
                  if (failure == null) {
                    timed(peer, loop.monotonicMs() - nowMs);
                    var report = new Report(peer, condition, nowMs);
                    reports.put(peer, report);
                    decide(report);
                  } else {
                    reports.remove(peer);
                  }
                },
                loop);
      }
    }
  }

  /** An entry commits as soon as the quicker peer has answered, so only that one counts. */
  private void timed(String peer, long tookMs) {
    Objects.requireNonNull(roundTrips.get(peer)).took(tookMs);
    lastRoundTripMs = quickest(RoundTrip::lastMs);
    usualRoundTripMs = quickest(RoundTrip::usualMs);
  }

  private long quickest(ToLongFunction<RoundTrip> measure) {
    return roundTrips.values().stream().mapToLong(measure).min().orElseThrow();
  }

  private void decide(Report latest) {
    long term = member.leadingTerm();
    long nowMs = loop.monotonicMs();
    if (term > resignedTerm) {
      if (wouldAnswerSooner(term, latest)) {
        resign(term, latest.peer(), "it has yet to apply what was committed before its election");
        // Raft refuses a transfer until then.
        member.urgeToStand(latest.peer(), term);
      } else {
        handOverIfBetter(term, ailments(nowMs), nowMs);
      }
    } else if (nowMs - latest.askedAtMs() < electionMs / 2) {
      deposeIfBothDoubt(latest.peer(), latest.condition());
    }
  }

  /**
   * Each follower calls on the other if that one's log can win, so only one of them stands. A
   * leader that neither hears is left to the ordinary election, whose votes a second one would
   * split.
   */
  private void deposeIfBothDoubt(String peer, Condition other) {
    Doubt doubt = other.doubt().orElse(null);
    if (doubt == null
        || doubt.term() != leader.doubtedTerm()
        || doubt.term() == deposedTerm
        || !(doubt.heard() || leader.isHeard())
        || !mayReplace(doubt.term(), other)
        || !mayReplace(doubt.term(), condition())) {
      return;
    }
    int ahead = doubt.log().compareTo(member.log());
    if (ahead > 0 || (ahead == 0 && peer.compareTo(self) < 0)) {
      deposedTerm = doubt.term();
      member.urgeToStand(peer, doubt.term());
      LOG.warn(
          "{} asks {} to take the lead, because {} is late with its answers to both of them",
          self,
          peer,
          leader.leader());
    }
  }

  /**
   * Both followers must be sound, because they will have to commit without this member. A report
   * from before the trouble began would not show whether they share it.
   */
  private void handOverIfBetter(long term, List<Ailment> ailments, long nowMs) {
    // Elected again while still ill, this member has seen that the others cannot do without it.
    if (ailments.isEmpty() || (recovering && hasJustResigned())) {
      return;
    }
    if (reports.size() < peers.size()
        || !reports.values().stream().allMatch(report -> isSound(report.condition()))) {
      return;
    }
    Report best = Collections.min(reports.values(), BEST_FIRST);
    for (Ailment ailment : ailments) {
      // Over slow links no report is fresh, and it was the last reports that showed them slow.
      long sinceMs =
          ailment.kind() == Kind.SLOW_LINKS
              ? nowMs - longWindowMs
              : Math.max(calmAtMs, nowMs - 2 * electionMs);
      if ((ailment.kind().acute || best.condition().rested())
          && reports.values().stream()
              .allMatch(
                  report -> report.askedAtMs() > sinceMs && ailment.spares(report.condition()))) {
        resign(term, best.peer(), ailment.toString());
        return;
      }
    }
  }

  /**
   * Raft elects by the log alone, and its winner answers nothing until it has applied all of that.
   * One follower that has the whole log is enough here, since this member still syncs in time.
   */
  private boolean wouldAnswerSooner(long term, Report follower) {
    Condition condition = follower.condition();
    return behindMs >= electionMs
        && !hasJustResigned()
        && acknowledged.getOrDefault(follower.peer(), Position.START).term() == term
        && condition.able()
        && condition.longestSyncMs() < overdueMs
        && condition.stalledPercent() < STARVED_PERCENT
        && new Ailment(Kind.STUCK, behindMs).spares(condition);
  }

  private boolean hasJustResigned() {
    return loop.monotonicMs() - resignedAtMs < 10 * electionMs;
  }

  private void resign(long term, String successor, String because) {
    resignedTerm = term;
    resignedAtMs = loop.monotonicMs();
    ailingAtMs = resignedAtMs;
    recovering = true;
    member.resign(term, successor);
    // A transfer can be refused or stall. One that has worked makes this a word of an old term.
    loop.schedule(electionMs / 4, () -> member.urgeToStand(successor, term));
    LOG.warn("{} hands the lead to {}, because {}", self, successor, because);
  }

  /** A busy follower is better than no leader. */
  private boolean mayReplace(long term, Condition follower) {
    return leader.isGone(term) ? follower.able() : isSound(follower);
  }

  private boolean isSound(Condition follower) {
    return follower.able()
        && follower.longestSyncMs() < overdueMs
        && follower.stalledPercent() < SUSPECT_PERCENT
        && follower.stuckMs() < electionMs;
  }

  private void note(List<Ailment> ailments, long nowMs) {
    worst = ailments.isEmpty() ? null : ailments.getFirst();
    if (!ailments.isEmpty()) {
      ailingAtMs = nowMs;
      if (!unwell) {
        unwell = true;
        LOG.warn("{} is unwell: {}", self, ailments.getFirst());
      }
    } else if (unwell && nowMs - ailingAtMs >= RECOVERY_MS) {
      unwell = false;
      LOG.info("{} is well again", self);
    }
    if (nowMs - ailingAtMs >= electionMs) {
      recovering = false;
    }
  }
}
