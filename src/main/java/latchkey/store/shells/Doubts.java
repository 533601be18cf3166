package latchkey.store.shells;

import latchkey.wire.Feature;

/**
 * How far a line's records are to be trusted.
 *
 * @param cautious whether {@link Feature#CAUTIOUS_GUESSES} is on
 * @param besideUnknown a record may be that of a shell which the line does not count
 * @param onlyLongExpired no such shell has left this very line lately, or been lost with the state
 * @param noneForgotten "lately" is since the shard began
 * @param timely the device's clock shows that the record has come at once
 */
public record Doubts(
    boolean cautious,
    boolean besideUnknown,
    boolean onlyLongExpired,
    boolean noneForgotten,
    boolean timely) {
  /** Whether a stop may be due from a shell that has left this very line. */
  boolean mayHaveAFormerShell() {
    return besideUnknown && !(onlyLongExpired && noneForgotten);
  }

  Doubts ofATimelyRecord() {
    return new Doubts(cautious, besideUnknown, onlyLongExpired, noneForgotten, true);
  }

  Doubts besideUntracked(boolean untracked) {
    return untracked ? new Doubts(cautious, true, false, noneForgotten, timely) : this;
  }

  Doubts orBesideUnknown(boolean unknown) {
    return unknown ? new Doubts(cautious, true, onlyLongExpired, noneForgotten, timely) : this;
  }
}
