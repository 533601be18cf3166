package latchkey.store.shells;

import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.wire.Feature;

/**
 * How far a line's records are to be trusted.
 *
 * @param cautious whether {@link Feature#CAUTIOUS_GUESSES} is on
 * @param besideUnknown a record may be that of a shell which the line does not count
 */
public record Doubts(boolean cautious, boolean besideUnknown) {
  /** A shell that was dropped from a port of its own is not there to take its own late records. */
  static Doubts on(Line line, CoarseRecord dropped, int level) {
    boolean cautious = Feature.CAUTIOUS_GUESSES.isOnAt(level);
    boolean mayBeDropped = line.number() < dropped.onSharedLines().firstUnused();
    return new Doubts(cautious, cautious && line.kind() == LineKind.OWN_PORT && mayBeDropped);
  }

  Doubts orBesideUnknown(boolean unknown) {
    return unknown ? new Doubts(cautious, true) : this;
  }
}
