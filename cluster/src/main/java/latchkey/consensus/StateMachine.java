package latchkey.consensus;

import java.io.DataInputStream;
import java.io.IOException;
import latchkey.model.Decision;
import latchkey.wire.FrozenPart;

/**
 * A group's state. Every member makes the same calls in the same order, so nothing here may depend
 * on anything but its arguments: no clock, no randomness, no I/O.
 */
public interface StateMachine<C> {
  /** Moves to the time of the next entry, which is never earlier. Does a bounded amount of work. */
  void advance(long nowMs);

  /** Decides a command, at the time of the last {@link #advance}. Throws {@link Refused} for no. */
  Decision apply(C command);

  /** The same change of state, where nobody will hear the decision. */
  default void applyUnheard(C command) {
    apply(command);
  }

  /**
   * Whether the command holds only plain values that nobody changes, and so equals what its bytes
   * decode to at the newest level. A leader then applies it as it was given.
   */
  default boolean isPlain(C command) {
    return false;
  }

  /** Only a leader asks, before the command is in the log. */
  default Urgency urgencyOf(C command) {
    return Urgency.AT_ONCE;
  }

  /** An operator overrode a member's floor, so entries that were committed before may be gone. */
  void enterEra(long era);

  /** Precedes each {@link #restore}, with the era that the snapshot was made in. */
  default void resumeEra(long era) {}

  /**
   * The group went on from disks that nobody could show to be current. Most likely it only lost
   * power, but it may have been restored from backups. See {@link Position#stretch}.
   */
  default void enterStretch() {}

  /** Follows the {@link #restore} of a snapshot from any stretch but its era's first. */
  default void resumeStretch(long timeMs) {}

  /** The feature level that this state has reached. It never falls. */
  int level();

  /** The version of what {@link #freeze} writes at this level. */
  int snapshotVersion(int level);

  FrozenPart freeze();

  /** Reads a snapshot of this version, which may be any up to the present one. */
  void restore(DataInputStream in, int version) throws IOException;
}
