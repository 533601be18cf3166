package latchkey.model.policy;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import latchkey.model.Names;
import latchkey.model.estate.Principal;

/**
 * Tells whose grants may differ between two policies, so that one edit does not make a server work
 * out every shell's rights again.
 *
 * <p>Each name of a principal or a group falls in one of 64 slots. An edit puts a new object into
 * the slots of those whom it is for. If two policies have the same object in a slot, neither has
 * had such an edit since they parted. Names that share a slot cost needless work, never a missed
 * edit.
 */
final class GrantStamps {
  static final GrantStamps NONE = new GrantStamps(new Object[Long.SIZE]);

  private final Object[] stamps;

  private GrantStamps(Object[] stamps) {
    this.stamps = stamps;
  }

  /** A bit for each slot that a grant which covers this principal could be in. */
  static long slotsOf(Principal principal) {
    return slotOf(principal.name()) | slotOf(Names.EVERYTHING) | slotsOf(principal.groups());
  }

  /** Give both the old and the new form of each grant that has changed. */
  GrantStamps after(List<Grant> changed) {
    long slots = 0;
    for (Grant grant : changed) {
      slots |= slotsOf(grant.principalGroups()) | slotsOf(grant.principals());
    }
    Object[] next = Arrays.copyOf(stamps, Long.SIZE);
    for (var stamp = new Object(); slots != 0; slots &= slots - 1) {
      next[Long.numberOfTrailingZeros(slots)] = stamp;
    }
    return new GrantStamps(next);
  }

  boolean agreeWith(GrantStamps other, long slots) {
    for (long left = slots; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      if (!Objects.equals(stamps[slot], other.stamps[slot])) {
        return false;
      }
    }
    return true;
  }

  private static long slotsOf(List<String> names) {
    long slots = 0;
    for (int i = 0; i < names.size(); i++) {
      slots |= slotOf(names.get(i));
    }
    return slots;
  }

  private static long slotOf(String name) {
    return 1L << ((name.hashCode() * 0x9e3779b9) >>> 26);
  }
}
