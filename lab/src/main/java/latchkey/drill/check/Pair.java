package latchkey.drill.check;

import latchkey.drill.history.Session;

/** A device and a principal, by their positions in the run. */
record Pair(int device, int principal) {
  static Pair of(Session session) {
    return new Pair(session.device(), session.principal());
  }
}
