package latchkey.link;

/** Traffic that must not wait behind other traffic. Each lane has its own connection to a peer. */
public enum Lane {
  /** Small requests that somebody waits for. */
  LIVE,
  /** Pages of the feed, and chunks of a bulk change. */
  BULK,
  /** Raft and the floor, between the members of one group. */
  CONSENSUS,
  /** Copies of audit records, and searches of them. Store members serve it. */
  AUDIT
}
