package latchkey.drill.check;

import java.util.Locale;
import latchkey.drill.history.FaultSpan;

/** The times that the promises name, and those that the checker allows a fault. In microseconds. */
final class Times {
  static final long NEVER = FaultSpan.NEVER;
  static final long SECOND = 1_000_000;

  /** P6: from "saved" until a connected region denies. */
  static final long TO_DENY = 2 * SECOND;

  /** P6: from regaining a directory majority until a region has caught up. */
  static final long TO_HEAL = 10 * SECOND;

  /** P2: how long a receipt answers. */
  static final long RECEIPT = 60 * SECOND;

  /** P12: how long one bad member may hold up a login. */
  static final long HOLD_UP = 2 * SECOND;

  /** P14: how long an open shell may wait for an answer under overload. */
  static final long TO_ANSWER = 2 * SECOND;

  /** No device waits less for an answer. */
  static final long LEAST_PATIENCE = 3 * SECOND;

  static final long USUAL_PATIENCE = 5 * SECOND;

  /** A server that has no decision denies this near to the end of either. */
  static final long LAST_MOMENT = SECOND / 4;

  /** A server that wakes this long before such an end has time to judge. */
  static final long TO_WAKE = 700_000;

  /** P14: how long after an overload new work may still be refused. */
  static final long TO_RECOVER = 2 * SECOND;

  /** P14: how long after its first answer a restarted server counts as overloaded. */
  static final long TO_WARM = 10 * SECOND;

  /** How long an election may take in the directory, or in a shard that had lost its majority. */
  static final long ELECTION = 5 * SECOND;

  /** From a member's launch until it counts toward a majority. */
  static final long MEMBER_START = 5 * SECOND;

  /** From a server's launch until it must answer. */
  static final long SERVER_START = 60 * SECOND;

  /** How long after its ports open a server may send devices on. */
  static final long TO_SPREAD = 300 * SECOND;

  /** How long a server that has just come back may take over its backlog. */
  static final long BACKLOG = 2 * SECOND;

  /** How far the cluster's idea of an expiry may lie from the drill's. */
  static final long CLOCK_SLACK = SECOND;

  /** How much older than a cut the last confirmation before it may be. */
  static final long LAST_ROUND = SECOND;

  private Times() {}

  static String text(long us) {
    return us >= NEVER ? "never" : String.format(Locale.ROOT, "%.4fs", us / 1e6);
  }
}
