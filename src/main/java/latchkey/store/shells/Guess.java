package latchkey.store.shells;

import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.wire.Feature;

/** What a stop record may do if it matches no start record. */
public enum Guess {
  NOTHING,
  ENDS_RIGHTS,
  /** Also empties a port that has had one login. A late redemption could then revive its shell. */
  EMPTIES_A_PORT;

  /** A shell that was dropped from a port of its own is not there to take its own late stop. */
  static Guess on(Line line, CoarseRecord dropped, int level) {
    if (!Feature.CAUTIOUS_GUESSES.isOnAt(level)) {
      return EMPTIES_A_PORT;
    }
    return line.kind() == LineKind.OWN_PORT && line.number() < dropped.ownPortsBelow()
        ? NOTHING
        : ENDS_RIGHTS;
  }
}
