package latchkey.model;

import java.util.Optional;

/**
 * When an address, or a network of them, last passed from one device's record to another.
 *
 * @param takenAt the index at which a record that may have had logins already took it, or 0
 * @param leftAt the index at which a record last gave it up, or took it to another region; or 0
 * @param leftBy while no record has it, the last that did, as that was when it left
 */
public record Tenure(Prefix prefix, long takenAt, long leftAt, Optional<Retirement> leftBy) {
  /** No device has the empty name, so nobody can close what this passes on. */
  static Tenure lost(Prefix prefix, long index) {
    return new Tenure(prefix, 0, 0, Optional.of(Retirement.NONE.retired(index)));
  }
}
