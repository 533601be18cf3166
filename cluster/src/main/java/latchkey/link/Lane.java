package latchkey.link;

import latchkey.wire.Since;

/** Traffic that must not wait behind other traffic. Each lane has its own connection to a peer. */
public enum Lane {
  /** Small requests that somebody waits for. */
  LIVE,
  /** Pages of the feed, and chunks of a bulk change. Each call is a {@link Link#transfer}. */
  BULK,
  /** Raft and the floor, between the members of one group. */
  CONSENSUS,
  /** Copies of audit records, and searches of them. Store members serve it. */
  AUDIT,
  /** Another connection's bytes, which a store member carries between two other regions. */
  @Since(5)
  TUNNEL,
  /** Notices. They must pass the feed's pages, and a large one must not hold up the rounds. */
  @Since(6)
  NOTICES,
  /**
   * A leader's entries. A follower reads them on the thread that syncs its log, which may block.
   */
  @Since(7)
  ENTRIES,
  /** A server's new audit records. A store member reads them on the thread that syncs them. */
  @Since(7)
  RECORDS
}
