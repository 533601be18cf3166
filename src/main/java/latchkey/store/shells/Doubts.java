package latchkey.store.shells;

import latchkey.wire.Feature;

/**
 * How far a line's records are to be trusted.
 *
 * @param cautious whether {@link Feature#CAUTIOUS_GUESSES} is on
 * @param besideUnknown a record may be that of a shell which the line does not count
 * @param onlyLongExpired no such shell has left this very line lately, or been lost with the state
 */
public record Doubts(boolean cautious, boolean besideUnknown, boolean onlyLongExpired) {
  Doubts besideUntracked(boolean untracked) {
    return untracked ? new Doubts(cautious, true, false) : this;
  }

  Doubts orBesideUnknown(boolean unknown) {
    return unknown ? new Doubts(cautious, true, onlyLongExpired) : this;
  }
}
