package latchkey.consensus.health;

import java.util.Optional;
import latchkey.consensus.Position;
import latchkey.wire.Since;

/**
 * What a member tells its peers of itself.
 *
 * @param longestSyncMs of its recent writes to the log, including one that is still going on
 * @param stalledPercent how much of the recent past its process spent unable to run
 * @param stuckMs how long a task, or a committed entry, has been waiting for its main loop
 * @param roundTripMs the usual one to whichever peer answers it sooner
 * @param able whether it is caught up, takes part in Raft, and is not still ill after handing over
 * @param rested whether it has not lately had to hand over itself
 */
public record Condition(
    long longestSyncMs,
    int stalledPercent,
    long stuckMs,
    long roundTripMs,
    boolean able,
    boolean rested,
    @Since(3) Optional<Doubt> doubt) {
  /**
   * The leader of this term is late with its answers to a follower whose log ends here.
   *
   * @param heard whether the leader's heartbeats still arrive
   */
  public record Doubt(long term, Position log, boolean heard) {}
}
