package latchkey.consensus.raft;

/**
 * How quickly a group replaces a silent leader.
 *
 * @param electionMs the silence after which members stand; at least twice the round trip plus a
 *     heartbeat, with a tenth to spare, or a healthy leader steps down
 * @param trailMs how long entries may be held for the follower that commits need not wait for
 * @param restMs how long a follower lets committed entries gather before it applies them
 */
public record Timing(int electionMs, int heartbeatMs, int trailMs, int restMs) {
  /** For a store shard, whose members share a region. */
  public static final Timing REGION = new Timing(400, 80, 8, 20);

  /** For the directory, over round trips of up to 400 ms. */
  public static final Timing WAN = new Timing(1500, 100, 0, 0);
}
