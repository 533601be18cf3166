package latchkey.consensus.health;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.runtime.Loop;

/**
 * Tells a follower when its leader no longer answers in time.
 *
 * <p>A leader whose messages lag keeps its followers from standing, and is the worst placed to end
 * that, since its questions and its resignation lag too. One follower cannot tell the leader's
 * trouble from that of its own link, so this is only a doubt until the other shares it.
 *
 * <p>{@link #look} runs on the loop. Any thread may call the rest.
 */
final class LeaderWatch {
  private record Followed(String leader, long term, long sinceMs) {}

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final long electionMs;
  private final long gapMs;
  private final Function<String, CompletableFuture<?>> ask;

  private volatile Followed followed = new Followed("", 0, NEVER);
  private volatile long heardAtMs = NEVER;
  private volatile long doubtedTerm;
  private long askedAtMs = NEVER;
  private long lateAtMs = NEVER;

  /** When the newest question was asked that has had its answer. */
  private long answeredUpToMs = NEVER;

  LeaderWatch(Loop loop, long electionMs, Function<String, CompletableFuture<?>> ask) {
    this.loop = loop;
    this.electionMs = electionMs;
    this.ask = ask;
    gapMs = electionMs / 4;
  }

  void heard(String leader, long term) {
    heardAtMs = loop.monotonicMs();
    if (term > followed.term()) {
      followed = new Followed(leader, term, heardAtMs);
    }
  }

  long heardAtMs() {
    return heardAtMs;
  }

  String leader() {
    return followed.leader();
  }

  /** The term whose leader is in doubt, or 0. */
  long doubtedTerm() {
    return doubtedTerm;
  }

  /** Whether this follower would still refuse another's pre-vote, with some time to spare. */
  boolean isHeard() {
    return loop.monotonicMs() - heardAtMs < electionMs * 3 / 4;
  }

  void look(long nowMs) {
    Followed now = followed;
    boolean follows = nowMs - heardAtMs < 5 * electionMs;
    if (follows && nowMs - askedAtMs >= gapMs) {
      askedAtMs = nowMs;
      // A question that fails at once, as one to an earlier release does, shows no lag.
      ask.apply(now.leader())
          .whenCompleteAsync((_, _) -> answeredUpToMs = Math.max(answeredUpToMs, nowMs), loop);
    }
    if (nowMs - Math.max(answeredUpToMs, now.sinceMs()) > gapMs + electionMs) {
      lateAtMs = nowMs;
    }
    // Over a link that lags at random, one quick answer says little.
    boolean wasLate = lateAtMs > Math.max(now.sinceMs(), nowMs - 2 * electionMs);
    doubtedTerm = follows && wasLate ? now.term() : 0;
  }
}
