package latchkey.consensus.raft;

/**
 * How quickly a group replaces a silent leader.
 *
 * @param electionMs the silence after which members stand; at least twice the round trip plus a
 *     heartbeat, with a tenth to spare, or a healthy leader steps down
 */
public record Timing(int electionMs, int heartbeatMs) {
  /** For a store shard, whose members share a region. */
  public static final Timing REGION = new Timing(400, 80);

  /** For the directory, over round trips of up to 400 ms. */
  public static final Timing WAN = new Timing(1500, 100);
}
