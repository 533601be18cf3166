package latchkey.store.shells;

import latchkey.wire.Feature;

/**
 * How far a line's records are to be trusted.
 *
 * @param cautious whether {@link Feature#CAUTIOUS_GUESSES} is on
 * @param besideUnknown a record may be that of a shell which the line does not count
 */
public record Doubts(boolean cautious, boolean besideUnknown) {
  Doubts orBesideUnknown(boolean unknown) {
    return unknown ? new Doubts(cautious, true) : this;
  }
}
