package latchkey.model;

/**
 * The time limits behind P6, which says how soon a saved mark is enforced. {@code LeaseTimesTest}
 * checks the sums.
 *
 * <pre>
 * So that                                      this sum                              stays under
 * a lease ends before a mark that it missed    LEASE                     = 1700 ms   DEADLINE
 *   is due
 * a cut is noticed while the lease lasts       3 periods + ROUND_TIMEOUT = 1250 ms   LEASE
 * a patient poll is answered in time           POLL_HOLD                 =  500 ms   COMFORTABLE_LEASE
 * a cut's last lease ends in time, even if     LONG_LEASE + CATCH_UP
 *   the witness is slow to notice the heal       + NOTICE_A_HEAL         = 10 s      DEADLINE_AFTER_A_HEAL
 * and so does its last short one, even if      LEASE + RECONNECT         = 9700 ms   DEADLINE_AFTER_A_HEAL
 *   handshakes are slow
 * outlines are enforced before that lease ends OUTLINES_AFTER_A_HEAL
 *                                                + COMFORTABLE_LEASE     = 7500 ms   LONG_LEASE + CATCH_UP
 * </pre>
 */
public final class LeaseTimes {
  /** From "saved" until every server of a connected region enforces the mark. */
  public static final long DEADLINE_MS = 2000;

  /** The same from the heal, for a region that was cut off. */
  public static final long DEADLINE_AFTER_A_HEAL_MS = 10_000;

  public static final long ROUND_PERIOD_MS = 250;
  public static final long ROUND_TIMEOUT_MS = 500;

  /** One miss may be the witness's own pause, or a connection that was cold. */
  public static final int MISSES_FOR_A_CUT = 3;

  public static final int MISSES_FOR_A_LONG_LEASE = 10;

  /** From the send of the round that it rests on. */
  public static final long LEASE_MS = 1700;

  /** With more than this left, a follower can wait for the next round. */
  public static final long COMFORTABLE_LEASE_MS = 1000;

  /** The longest that a witness holds a poll while it has no news. */
  public static final long POLL_HOLD_MS = 500;

  /** In a cut. It covers an election, or the catch-up after the heal. */
  public static final long LONG_LEASE_MS = 6000;

  /** How far a server that is catching up after a heal may go beyond its long lease. */
  public static final long CATCH_UP_MS = 2000;

  /** What is left for the first byte of a handshake to reach a witness after a heal. */
  public static final long NOTICE_A_HEAL_MS = 2000;

  /** What is left for the first answer to a round, however late. */
  public static final long RECONNECT_MS = 8000;

  /** Sooner than this, the outline of a cut's changes would refuse more than it has to. */
  public static final long OUTLINES_AFTER_A_HEAL_MS = 6500;

  private LeaseTimes() {}
}
