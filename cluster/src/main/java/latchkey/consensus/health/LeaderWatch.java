package latchkey.consensus.health;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower when its leader no longer answers in time.
 *
 * <p>A leader whose messages lag keeps its followers from standing, and is the worst placed to end
 * that, since its questions and its resignation lag too. One follower cannot tell the leader's
 * trouble from that of its own link, so this is only a doubt until the other shares it.
 *
 * <p>A command may need several round trips to the leader, so answers that all come, but slowly,
 * are as bad as none. So is a leader that stands still most of the time, however promptly it
 * answers in between. One pause of the leader's counts for no more than its length either way.
 *
 * <p>{@link #look} and {@link #ask} run on the loop. Any thread may call the rest.
 */
final class LeaderWatch {
  private record Followed(String leader, long term, long sinceMs) {}

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final long electionMs;
  private final long gapMs;
  private final long promptMs;
  private final Function<String, CompletableFuture<?>> ask;
  private final Waits waits;

  private volatile Followed followed = new Followed("", 0, NEVER);
  private volatile long heardAtMs = NEVER;
  private volatile long doubtedTerm;
  private long askedAtMs = NEVER;
  private long lateAtMs = NEVER;
  private long goneTerm;

  /** When the newest question was asked that has had its answer. */
  private long answeredUpToMs = NEVER;

  LeaderWatch(Loop loop, long electionMs, Function<String, CompletableFuture<?>> ask) {
    this.loop = loop;
    this.electionMs = electionMs;
    this.ask = ask;
    gapMs = electionMs / 4;
    promptMs = electionMs * 3 / 10;
    waits = new Waits(promptMs, electionMs * 7 / 4);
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

  /** Whether the last question to this term's leader failed. Call it on the loop. */
  boolean isGone(long term) {
    return goneTerm == term;
  }

  /** Whether this follower would still refuse another's pre-vote, with some time to spare. */
  boolean isHeard() {
    return loop.monotonicMs() - heardAtMs < electionMs * 3 / 4;
  }

  /**
   * @param comparisonMs the round trip to the quicker peer, or {@link Long#MAX_VALUE} if this
   *     member is in no position to call the leader slow
   */
  void look(long nowMs, long comparisonMs) {
    Followed now = followed;
    boolean follows = nowMs - heardAtMs < 5 * electionMs;
    if (follows && nowMs - askedAtMs >= gapMs) {
      var _ = ask(nowMs);
    }
    boolean isSlow = waits.ms(now.sinceMs(), nowMs) > electionMs && comparisonMs < promptMs / 3;
    if (isSlow || nowMs - Math.max(answeredUpToMs, now.sinceMs()) > gapMs + electionMs) {
      lateAtMs = nowMs;
    }
    // Over a link that lags at random, one quick answer says little.
    boolean wasLate = lateAtMs > Math.max(now.sinceMs(), nowMs - 2 * electionMs);
    doubtedTerm = follows && wasLate ? now.term() : 0;
  }

  /** Fails once the leader is in doubt for giving no answer. */
  CompletableFuture<?> ask(long nowMs) {
    Followed now = followed;
    askedAtMs = nowMs;
    waits.asked(nowMs);
    return ask.apply(now.leader())
        .whenCompleteAsync((_, failure) -> answered(now, nowMs, failure), loop);
  }

  /** A process that has ended closes its connections, which says so long before its silence. */
  private void answered(Followed asked, long questionAtMs, @Nullable Throwable failure) {
    if (failure != null
        && !(failure instanceof UnsupportedOperationException)
        && asked.equals(followed)) {
      goneTerm = asked.term();
      lateAtMs = loop.monotonicMs();
    }
    goneTerm = failure == null ? 0 : goneTerm;
    answeredUpToMs = Math.max(answeredUpToMs, questionAtMs);
    waits.answered(questionAtMs, loop.monotonicMs());
  }
}
