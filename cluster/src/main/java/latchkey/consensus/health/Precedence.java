package latchkey.consensus.health;

import java.util.HashMap;
import java.util.Map;
import latchkey.consensus.Position;
import latchkey.runtime.Loop;

/**
 * Decides which of two members stands when their pre-votes cross. Call it on the loop.
 *
 * <p>With the leader gone, each of the other two needs the other's vote. If both grant the other's
 * pre-vote, both stand and vote for themselves, and the group waits out a whole further time-out.
 * So the one with the lower id refuses, unless the other's log is ahead of its own.
 */
public final class Precedence {
  private record Asked(long term, long atMs) {}

  private final String self;
  private final Loop loop;
  private final long patienceMs;

  /** For each peer, the first pre-vote of a term that it has not answered. */
  private final Map<String, Asked> unanswered = new HashMap<>();

  public Precedence(String self, long electionMs, Loop loop) {
    this.self = self;
    this.loop = loop;
    patienceMs = electionMs / 2;
  }

  public void asked(String peer, long term) {
    unanswered.merge(
        peer,
        new Asked(term, loop.monotonicMs()),
        (old, fresh) -> old.term() == term ? old : fresh);
  }

  public void answered(String peer) {
    unanswered.remove(peer);
  }

  /** A member whose own requests are being lost soon stops insisting. */
  public boolean refuses(String peer, Position peersLog, Position ownLog) {
    Asked asked = unanswered.get(peer);
    return asked != null
        && loop.monotonicMs() - asked.atMs() < patienceMs
        && self.compareTo(peer) < 0
        && ownLog.compareTo(peersLog) >= 0;
  }
}
