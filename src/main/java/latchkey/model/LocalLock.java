package latchkey.model;

/**
 * A lock that one region's witness has committed, and the directory has yet to settle.
 *
 * <p>It only denies, and changes no credential or line. So it ends only by a mark on its subject,
 * which kills all that it denied: a lock if it is saved, or a revocation if it is lifted (P6).
 *
 * @param number the same for each copy of its request, and above every index and time
 * @param by its author, whom the directory judges again
 * @param atMs in the witness's time
 */
public record LocalLock(long number, Subject subject, SignIn by, long atMs) {
  /** As long as a lease in a cut. No lease rests on an older list of local locks. */
  public static final long LIST_HOLDS_MS = 6000;

  /** Twice this still fits a JSON number. */
  private static final long LOWEST_NUMBER = 1L << 52;

  public LocalLock {
    if (!canBeOn(subject)) {
      throw Refused.invalid("A local lock is on a principal or a device.");
    }
  }

  public static LocalLock of(String requestId, Subject subject, SignIn by, long atMs) {
    long hash = Digest.of(String.join(" ", by.principal(), subject.id(), requestId)).high();
    return new LocalLock(LOWEST_NUMBER | (hash & (LOWEST_NUMBER - 1)), subject, by, atMs);
  }

  public static boolean canBeOn(Subject subject) {
    return subject.kind() == Subject.Kind.PRINCIPAL || subject.kind() == Subject.Kind.DEVICE;
  }

  /** Whether an unlock that names this lock means a local one. */
  public static boolean isNumber(long lock) {
    return lock >= LOWEST_NUMBER;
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
