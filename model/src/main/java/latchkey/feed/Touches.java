package latchkey.feed;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Place;
import latchkey.model.estate.Tenure;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.names.Retirements;
import latchkey.model.platforms.Line;
import latchkey.wire.Feature;

/**
 * The newest index at which a change may have ended the logins of each line, in fixed memory.
 *
 * <p>Whatever was learnt of a line at or after that index still holds, so a change flushes cached
 * lines without anyone looking for them. Names that share a slot cost a needless second look, never
 * a missed one. One thread writes, and any may read.
 */
public final class Touches {
  /** A stretch of the slots. Each kind has its own, so that a flood of one spares the others. */
  private record Kind(int first, int bits) {
    int slotOf(int hash) {
      return first + ((hash * 0x9e3779b9) >>> (Integer.SIZE - bits));
    }

    Kind followedBy(int nextBits) {
      return new Kind(end(), nextBits);
    }

    int end() {
      return first + (1 << bits);
    }
  }

  private static final Kind PRINCIPALS = new Kind(0, 14);

  /** By principal. A mark on one token retires its standing names on every device. */
  private static final Kind STANDING_NAMES = PRINCIPALS.followedBy(14);

  private static final Kind DEVICES = STANDING_NAMES.followedBy(15);
  private static final Kind PAIRS = DEVICES.followedBy(16);

  private final AtomicLongArray slots = new AtomicLongArray(PAIRS.end());
  private volatile long everything;

  public long latest(Line line) {
    return LoginName.isSignInTag(line.number())
        ? latestUnderAnyName(line.user().hashCode(), line.device().hashCode())
        : latest(line.user(), line.device());
  }

  public long latest(String principal, String device) {
    return latest(principal.hashCode(), device.hashCode());
  }

  /** By the hash codes of the two names. */
  public long latest(int principal, int device) {
    return Math.max(
        latestUnderAnyName(principal, device), slots.get(STANDING_NAMES.slotOf(principal)));
  }

  private long latestUnderAnyName(int principal, int device) {
    long ofUser = slots.get(PRINCIPALS.slotOf(principal));
    long ofDevice = slots.get(DEVICES.slotOf(device));
    long ofPair = slots.get(PAIRS.slotOf(hashOf(principal, device)));
    return Math.max(Math.max(ofUser, ofDevice), Math.max(ofPair, everything));
  }

  /** Touches each line whose fate this step may have changed. */
  void stepped(View before, View.Step step) {
    View after = step.view();
    long index = after.index();
    for (Mark mark : step.marks()) {
      touch(mark.subject(), index);
    }
    Retirements old = before.retirements();
    Retirements now = after.retirements();
    now.principals()
        .notIn(old.principals())
        .forEach(it -> raise(STANDING_NAMES, it.name().hashCode(), index));
    now.devices().notIn(old.devices()).forEach(it -> raise(DEVICES, it.name().hashCode(), index));
    boolean movesDevices =
        !after.estate().lineages().equals(before.estate().lineages())
            || now.tenures().byPrefix() != old.tenures().byPrefix();

    if (changesEveryLine(before, after, movesDevices)) {
      touchEverything(index);
    } else if (movesDevices || !step.editedDevices().isEmpty()) {
      movedDevices(before, step).forEach(name -> raise(DEVICES, name.hashCode(), index));
    }
  }

  private static boolean changesEveryLine(View before, View after, boolean movesDevices) {
    // A count of shells, which only a member that replays an old log keeps, depends on much more.
    boolean counts = !Feature.LOGIN_NAMES.isOnAt(after.level());
    return (counts && (movesDevices || after.marks().horizon() != before.marks().horizon()))
        || (movesDevices && after.level() != before.level())
        || after.drains().newestSplit() != before.drains().newestSplit()
        || after.retirements().begunAt() != before.retirements().begunAt()
        || !after.retirements().era().equals(before.retirements().era());
  }

  /**
   * A line's fate depends on its own record's addresses and lineage, whose past generations never
   * change, and on the {@link Tenure} of its box. That box is at one of the record's addresses,
   * unless the record is or was a network and has been renumbered.
   */
  private static Stream<String> movedDevices(View before, View.Step step) {
    Estate was = before.estate();
    Estate is = step.view().estate();
    var oldTenures = before.retirements().tenures().byPrefix();
    var tenures = step.view().retirements().tenures().byPrefix().notIn(oldTenures).toList();
    return Stream.of(
            step.editedDevices().stream().filter(name -> hasMoved(name, was, is)),
            is.lineages().byName().notIn(was.lineages().byName()).map(it -> it.place().name()),
            tenures.stream().map(Tenure::prefix).flatMap(is::namesAround),
            tenures.isEmpty() ? Stream.<String>empty() : is.lineages().renumberedNetworks())
        .flatMap(names -> names);
  }

  private static boolean hasMoved(String name, Estate was, Estate is) {
    Device old = was.devices().get(name);
    Device now = is.devices().get(name);
    return old != null
        && (now == null
            || !Place.of(old).equals(Place.of(now))
            || !old.addresses().equals(now.addresses()));
  }

  private void touch(Subject subject, long index) {
    int principal = subject.principal().hashCode();
    int device = subject.device().hashCode();
    if (subject.device().isEmpty()) {
      raise(PRINCIPALS, principal, index);
    } else if (subject.principal().isEmpty()) {
      raise(DEVICES, device, index);
    } else {
      raise(PAIRS, hashOf(principal, device), index);
    }
  }

  /**
   * What was touched after this index, for a server that gets those changes as a patch. So the
   * slots and their hashes are part of what members send.
   */
  byte[] encodeSince(long index) {
    var touched = new BitSet();
    for (int slot = 0; slot < slots.length(); slot++) {
      if (slots.get(slot) > index) {
        touched.set(slot);
      }
    }
    touched.set(slots.length(), everything > index);
    return Deflation.deflate(touched.toByteArray());
  }

  /** Touches at this index all that another mirror's {@link #encodeSince} named. */
  void touchAll(byte[] encoded, long index) {
    BitSet touched = BitSet.valueOf(Deflation.inflate(encoded));
    if (touched.length() > slots.length()) {
      touchEverything(index);
    } else {
      touched.stream().forEach(slot -> raise(slot, index));
    }
  }

  void touchEverything(long index) {
    everything = Math.max(everything, index);
  }

  private void raise(Kind kind, int hash, long index) {
    raise(kind.slotOf(hash), index);
  }

  private void raise(int slot, long index) {
    slots.set(slot, Math.max(slots.get(slot), index));
  }

  private static int hashOf(int principal, int device) {
    return principal * 0x85ebca6b + device;
  }
}
