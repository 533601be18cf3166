package latchkey.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * from the leader itself. A leader that is merely slow, or was paused, answers directly first.
 */
final class LeaderSearch {
  /** The client that searches. */
  interface Client {
    /** May fail, and does so for a relayed route if the follower is of an older release. */
    CompletableFuture<MemberStatus> describe(Route route);

    /**
     * This route leads to the leader.
     *
     * @param lastIsSound whether calls that are out on the last route will still be answered
     */
    void found(Route route, boolean lastIsSound);
  }

  static final long PERIOD_MS = 40;

  private static final long RELAY_AFTER_MS = 100;
  private static final long DIRECT_AGAIN_MS = 500;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSearch.class);

  private final Loop loop;
  private final List<String> members;
  private final Client client;

  /** When each route may next be asked whether it leads to the leader. */
  private final Map<Route, Long> askAgainAtMs = new HashMap<>();

  private @Nullable Route route;
  private long term;
  private long heardAtMs;
  private long searchedAtMs;
  private boolean relayReported;

  // These two count from when the leader was last heard.
  private long firstSearchAtMs = NEVER;
  private long firstRelayedAtMs = NEVER;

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
    if (askAgainAtMs.getOrDefault(asked, Long.MIN_VALUE) <= askedAtMs) {
      askAgainAtMs.put(asked, NEVER);
      client
          .describe(asked)
          .whenComplete(
              (status, failure) -> {
                askAgainAtMs.put(asked, loop.monotonicMs() + PERIOD_MS / 2);
                if (failure == null) {
                  answered(asked, status, askedAtMs);
                }
              });
    }
  }

  private void answered(Route asked, MemberStatus status, long askedAtMs) {
    long nowMs = loop.monotonicMs();
    if (!status.leader()) {
      if (!asked.relayed() && firstSearchAtMs <= nowMs - RELAY_AFTER_MS) {
        ask(new Route(asked.member(), true));
      }
    } else if (route == null || status.term() >= term) {
      if (!asked.relayed() || asked.equals(route) || firstRelayedAtMs <= askedAtMs) {
        follow(asked, status.term());
      } else if (firstSearchAtMs <= askedAtMs) {
        firstRelayedAtMs = Math.min(firstRelayedAtMs, nowMs);
      }
    }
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
