package latchkey.consensus.raft;

import latchkey.runtime.Loop;

/**
 * The last term whose lead this member has given up.
 *
 * <p>JRaft's own transfer can be refused, or time out and leave the old leader in place, and a
 * starved process may be slow to carry it through. So the member also falls silent in that term,
 * which brings an ordinary election if the transfer does not come first.
 */
final class Resignation {
  private record Given(long term, long atMs) {}

  private final Loop loop;
  private final long graceMs;
  private volatile Given last = new Given(0, 0);

  Resignation(Loop loop, Timing timing) {
    this.loop = loop;
    graceMs = timing.electionMs() / 4;
  }

  void give(long term) {
    last = new Given(term, loop.monotonicMs());
  }

  boolean covers(long term) {
    return term <= last.term();
  }

  /** The last entries may still go for a moment, because the successor needs them to win. */
  boolean allows(long term, boolean carriesEntries) {
    return !covers(term) || (carriesEntries && loop.monotonicMs() - last.atMs() < graceMs);
  }
}
