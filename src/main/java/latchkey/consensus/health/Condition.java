package latchkey.consensus.health;

/**
 * What a follower tells its leader of itself.
 *
 * @param longestSyncMs of its recent writes to the log, including one that is still going on
 * @param stalledPercent how much of the recent past its process spent unable to run
 * @param stuckMs how long a task has been waiting for its main loop
 * @param roundTripMs the usual one to whichever peer answers it sooner
 * @param able whether it is caught up, takes part in Raft, and is not recovering from an illness
 * @param rested whether it has not lately had to hand over itself
 */
public record Condition(
    long longestSyncMs,
    int stalledPercent,
    long stuckMs,
    long roundTripMs,
    boolean able,
    boolean rested) {}
