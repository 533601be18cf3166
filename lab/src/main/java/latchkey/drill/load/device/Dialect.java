package latchkey.drill.load.device;

import latchkey.drill.history.Exchange.Kind;

/** Puts one session's requests into a protocol. */
interface Dialect {
  /** Whether this session's device ever sends this. */
  boolean sends(Kind kind);

  /**
   * A request with a fresh protocol id.
   *
   * @param command the position of the command, for the kinds that name one
   */
  Request request(Kind kind, int command);

  /** The port that the history shows. */
  String port();
}
