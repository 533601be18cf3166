package latchkey.model.estate;

import java.util.BitSet;
import latchkey.model.Prefix;

/**
 * Tells, from the estate before a change alone, which of its devices a {@link Succession} needs.
 */
final class SuccessionSieve {
  private final Estate before;

  /** Has the length of each prefix that was ever vacated. */
  private final BitSet vacatedLengths = new BitSet();

  private int asked;

  SuccessionSieve(Estate before) {
    this.before = before;
  }

  /** False only if the device stays where it was, or is new and at addresses that nobody had. */
  boolean mayMatter(Device device) {
    // For a few edits, reading every vacated address would cost more than it saves.
    if (++asked <= Succession.FEW_EDITS) {
      return true;
    }
    if (asked == Succession.FEW_EDITS + 1) {
      before.lineages().vacatedLengths().forEach(vacatedLengths::set);
    }
    Device old = before.devices().get(device.name());
    if (old != null) {
      return Succession.hasMoved(old, device);
    }
    for (Prefix address : device.addresses()) {
      if (mayHaveHadBoxes(address)) {
        return true;
      }
    }
    return before.lineages().of(device.name()) != null;
  }

  private boolean mayHaveHadBoxes(Prefix address) {
    return !address.isHost()
        || before.deviceAt(address) != null
        || (!vacatedLengths.isEmpty()
            && vacatedLengths.stream()
                .anyMatch(
                    length ->
                        before.lineages().vacated().get(address.shortenedTo(length)) != null));
  }
}
