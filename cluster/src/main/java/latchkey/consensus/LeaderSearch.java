package latchkey.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a client's route to a group's leader. Call it on the loop.
 *
 * <p>The members are asked whether they lead. If none says so for a moment, those that answer are
 * asked to pass the question on, in case only this client has lost the leader (P12). A follower
 * becomes the route once two such questions, one after the other, have been answered without a word
 * from the leader itself, or once several have overtaken one direct question, as they do when the
 * link lags. A leader that is merely slow, or was paused, answers directly first.
 */
final class LeaderSearch {
  /** The client that searches. */
  interface Client {
    /** May fail, and does so for a relayed route if the follower is of an older release. */
    CompletableFuture<MemberStatus> describe(Route route);

    /** See {@link Call.AwaitLead}. Fails at a feature level that lacks it. */
    CompletableFuture<MemberStatus> awaitLead(Route route);

    /**
     * This route leads to the leader.
     *
     * @param lastIsSound whether calls that are out on the last route will still be answered
     */
    void found(Route route, boolean lastIsSound);
  }

  private static final class Question {
    final long askedAtMs;

    /** How many later ones, each asked after the last came back, were answered by a relay. */
    int overtakings;

    long overtakenAtMs;

    Question(long askedAtMs) {
      this.askedAtMs = askedAtMs;
      overtakenAtMs = askedAtMs;
    }
  }

  static final long PERIOD_MS = 40;

  private static final long RELAY_AFTER_MS = 100;
  private static final long DIRECT_AGAIN_MS = 500;
  private static final long LATELY_MS = 750;
  private static final long SLOWEST_ANSWERS_MS = 2000;
  private static final long LONGEST_REST_MS = 300;
  private static final int RESTS_PER_WAIT = 8;
  private static final long NEAR_MS = 20;

  /** Each takes a turn of the leader's loop, and a busy leader reads a full link in fewer. */
  private static final int OVERTAKINGS_FOR_A_RELAY = 4;

  private static final long NEVER = Long.MAX_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSearch.class);

  private final Loop loop;
  private final List<String> members;
  private final Client client;

  /** When each route may next be asked whether it leads to the leader. */
  private final Map<Route, Long> askAgainAtMs = new HashMap<>();

  private final Map<Route, Long> quickestMs = new HashMap<>();
  private final Map<String, Long> answeredAtMs = new HashMap<>();

  /** The same, for answers of members that wait for nothing. */
  private final Map<String, Long> readyAtMs = new HashMap<>();

  private @Nullable Route route;
  private long term;
  private long heardAtMs;
  private long searchedAtMs;
  private boolean relayReported;

  /** How long the last answer took that the leader gave through a follower. */
  private long relayedMs;

  // These two count from when the leader was last heard.
  private long firstSearchAtMs = NEVER;
  private long firstRelayedAtMs = NEVER;

  /** The questions that have had no answer yet, by their routes. */
  private final Map<Route, Question> open = new HashMap<>();

  /** The members that will say so at once if they take the lead. */
  private final Set<Route> awaited = new HashSet<>();

  LeaderSearch(Loop loop, List<String> members, Client client) {
    this.loop = loop;
    this.members = members;
    this.client = client;
  }

  /** Null while none is known. */
  @Nullable Route route() {
    return route;
  }

  long heardAtMs() {
    return heardAtMs;
  }

  boolean showsLife() {
    long sinceMs = loop.monotonicMs() - LATELY_MS;
    return heardAtMs > sinceMs || isAMajorityAfter(answeredAtMs, sinceMs);
  }

  /** Unlike {@link #showsLife}, it counts no time in which nothing was asked. */
  boolean hasLatelyAnswered() {
    long sinceMs = loop.monotonicMs() - SLOWEST_ANSWERS_MS;
    return (route != null && heardAtMs > sinceMs) || isAMajorityAfter(readyAtMs, sinceMs);
  }

  private static boolean isAMajorityAfter(Map<String, Long> timesMs, long sinceMs) {
    return timesMs.values().stream().filter(atMs -> atMs > sinceMs).count() >= 2;
  }

  /** The leader has answered, or nothing has been asked of it. */
  void heard() {
    heardAtMs = loop.monotonicMs();
    firstSearchAtMs = NEVER;
    firstRelayedAtMs = NEVER;
  }

  void failed(Route failed) {
    if (failed.equals(route)) {
      route = null;
    }
  }

  /** A relayed route costs the follower work, so the direct one is tried now and then. */
  void tryToGoDirect() {
    if (route != null && route.relayed() && loop.monotonicMs() - searchedAtMs >= DIRECT_AGAIN_MS) {
      ask(route); // A busy client hears both late, so the two are timed together.
      askAll();
    }
  }

  /** The leader is unknown, or has been silent for too long. */
  void search() {
    firstSearchAtMs = Math.min(firstSearchAtMs, loop.monotonicMs());
    askAll();
  }

  private void askAll() {
    searchedAtMs = loop.monotonicMs();
    members.forEach(member -> ask(new Route(member, false)));
  }

  private void ask(Route asked) {
    long askedAtMs = loop.monotonicMs();
    if (!open.containsKey(asked) && askAgainAtMs.getOrDefault(asked, Long.MIN_VALUE) <= askedAtMs) {
      open.put(asked, new Question(askedAtMs));
      client
          .describe(asked)
          .whenComplete(
              (status, failure) -> {
                open.remove(asked);
                long restMs = failure == null ? restMs(asked, loop.monotonicMs() - askedAtMs) : 0;
                askAgainAtMs.put(asked, loop.monotonicMs() + Math.max(PERIOD_MS / 2, restMs));
                if (failure == null) {
                  answered(asked, status, askedAtMs);
                }
              });
    }
  }

  /**
   * An answer that took longer than it can has waited in a queue. Every server searches at once
   * when a leader is slow, so each leaves such a member alone for a while, or they would keep it
   * so.
   */
  private long restMs(Route asked, long tookMs) {
    long waitedMs = tookMs - quickestMs.merge(asked, tookMs, Math::min);
    return Math.min(RESTS_PER_WAIT * waitedMs, LONGEST_REST_MS);
  }

  private void answered(Route asked, MemberStatus status, long askedAtMs) {
    long nowMs = loop.monotonicMs();
    answeredAtMs.put(asked.member(), nowMs);
    if (status.waitingFor().isEmpty()) {
      readyAtMs.put(asked.member(), nowMs);
    }
    if (!status.leader()) {
      Question direct = directQuestion();
      long waitingSinceMs = Math.min(firstSearchAtMs, direct == null ? NEVER : direct.askedAtMs);
      if (!asked.relayed() && waitingSinceMs <= nowMs - RELAY_AFTER_MS) {
        ask(new Route(asked.member(), true));
      }
      if (!asked.relayed()) {
        awaitLead(asked);
      }
    } else if (route == null || status.term() >= term) {
      if (asked.relayed()) {
        answeredByRelay(asked, status.term(), askedAtMs);
      } else if (!lagsBehindRelay(status.term(), nowMs - askedAtMs)) {
        follow(asked, status.term());
      }
    }
  }

  /** For a group of this region that has lost a leader which this client knew. */
  private void awaitLead(Route follower) {
    long askedAtMs = loop.monotonicMs();
    boolean searching = firstSearchAtMs != NEVER && askedAtMs - searchedAtMs <= 2 * PERIOD_MS;
    if (term > 0
        && searching
        && quickestMs.getOrDefault(follower, NEVER) < NEAR_MS
        && awaited.add(follower)) {
      client
          .awaitLead(follower)
          .whenComplete((_, _) -> awaited.remove(follower))
          .thenAccept(
              status -> {
                if (status.leader()) {
                  answered(follower, status, askedAtMs);
                } else if (loop.monotonicMs() - askedAtMs >= PERIOD_MS) {
                  awaitLead(follower);
                }
              });
    }
  }

  private void answeredByRelay(Route relay, long leadersTerm, long askedAtMs) {
    long nowMs = loop.monotonicMs();
    relayedMs = nowMs - askedAtMs;
    Question direct = directQuestion();
    if (direct != null && direct.overtakenAtMs <= askedAtMs) {
      direct.overtakings++;
      direct.overtakenAtMs = nowMs;
    }
    if (relay.equals(route)
        || firstRelayedAtMs <= askedAtMs
        || (direct != null && direct.overtakings >= OVERTAKINGS_FOR_A_RELAY)) {
      follow(relay, leadersTerm);
    } else if (firstSearchAtMs <= askedAtMs) {
      firstRelayedAtMs = Math.min(firstRelayedAtMs, nowMs);
    }
  }

  /** The open question to the leader, while the route goes straight to it. */
  private @Nullable Question directQuestion() {
    return route == null || route.relayed() ? null : open.get(route);
  }

  private boolean lagsBehindRelay(long leadersTerm, long directMs) {
    if (route == null || !route.relayed() || leadersTerm != term) {
      return false;
    }
    Question relayed = open.get(route);
    long relaysMs =
        relayed == null ? relayedMs : Math.max(relayedMs, loop.monotonicMs() - relayed.askedAtMs);
    return directMs > relaysMs + RELAY_AFTER_MS;
  }

  private void follow(Route next, long nextTerm) {
    boolean lastIsSound =
        next.equals(route)
            || (route != null && route.relayed() && !next.relayed() && nextTerm == term);
    if (next.relayed() && !relayReported) {
      LOG.warn(
          "This process cannot reach the leader of {}, and goes through {}",
          members,
          next.member());
    } else if (!next.relayed() && relayReported) {
      LOG.info("This process reaches the leader, {}, directly again", next.member());
    }
    relayReported = next.relayed();
    route = next;
    term = nextTerm;
    heard();
    client.found(next, lastIsSound);
  }
}
