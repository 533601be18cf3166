package latchkey.model.marks;

import java.util.Optional;
import latchkey.model.Digest;
import latchkey.model.LeaseTimes;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Principal;
import latchkey.wire.Since;

/**
 * A lock that one region's witness has committed, and the directory has yet to settle.
 *
 * <p>It only denies, and changes no credential or line. So it ends only by a mark on its subject,
 * which kills all that it denied: a lock if it is saved, or a revocation if it is lifted (P6).
 *
 * @param number the same for each copy of its request, and above every index and time
 * @param by its author, whom the directory judges again
 * @param atMs in the witness's time
 * @param index the witness's mark index when it was taken, or that at which its device inherited it
 * @param boxes present if its device is a network, and it is on only these of its boxes
 */
public record LocalLock(
    long number,
    Subject subject,
    SignIn by,
    long atMs,
    @Since(4) long index,
    @Since(4) Optional<Prefix> boxes) {
  /** As long as a lease in a cut. No lease rests on an older list of local locks. */
  public static final long LIST_HOLDS_MS = LeaseTimes.LONG_LEASE_MS;

  /** Twice this still fits a JSON number. */
  private static final long LOWEST_NUMBER = 1L << 52;

  public LocalLock {
    if (!canBeOn(subject)) {
      throw Refused.invalid("A local lock is on a principal or a device.");
    }
  }

  public static LocalLock of(String requestId, Subject subject, SignIn by, long atMs) {
    long number = numberOf(by.principal(), subject.id(), requestId);
    return new LocalLock(number, subject, by, atMs, 0, Optional.empty());
  }

  private static long numberOf(String... words) {
    return LOWEST_NUMBER | (Digest.of(String.join(" ", words)).high() & (LOWEST_NUMBER - 1));
  }

  public LocalLock takenAt(long markIndex) {
    return new LocalLock(number, subject, by, atMs, markIndex, boxes);
  }

  /**
   * The lock on a record that has inherited these boxes from this lock's device. Each earlier name
   * of a box leads to the same number.
   */
  LocalLock passedTo(Lineage heir, Prefix inherited, long markIndex) {
    Subject device = Subject.device(heir.place().name());
    Optional<Prefix> some =
        Optional.of(inherited).filter(it -> !it.contains(heir.place().prefix()));
    long own =
        numberOf(
            by.subject().id(),
            Long.toString(atMs),
            heir.id(),
            some.map(Prefix::toString).orElse(""));
    return new LocalLock(own, device, by, atMs, markIndex, some);
  }

  /** The lock on the name that its engineer has now. */
  public LocalLock passedTo(Principal renamed, long markIndex) {
    Subject heir = Subject.principal(renamed.name());
    long own = numberOf(by.subject().id(), Long.toString(atMs), heir.id());
    return new LocalLock(own, heir, by, atMs, markIndex, Optional.empty());
  }

  public static boolean canBeOn(Subject subject) {
    return subject.kind() == Subject.Kind.PRINCIPAL || subject.kind() == Subject.Kind.DEVICE;
  }

  /** Whether an unlock that names this lock means a local one. */
  public static boolean isNumber(long lock) {
    return lock >= LOWEST_NUMBER;
  }

  /** The directory refuses it, as it does each that comes without its lock. */
  public static Mark unlockOfAnUnseenOne(Subject subject) {
    return new Mark(Mark.Kind.UNLOCK, subject, LOWEST_NUMBER);
  }

  public Mark asSaved() {
    return new Mark(Mark.Kind.LOCK, subject, number);
  }

  public Mark asLifted() {
    return new Mark(Mark.Kind.REVOKE, subject, number);
  }

  /** What asks the directory to lift it. */
  public Mark unlock() {
    return new Mark(Mark.Kind.UNLOCK, subject, number);
  }
}
