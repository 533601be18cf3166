package latchkey.model;

import java.util.List;

/**
 * A revocation, a lock or an unlock.
 *
 * @param lock for an unlock, the index of the lock that it releases; otherwise 0. In a request to a
 *     server, 0 means whichever locks stand when the request arrives.
 */
public record Mark(Kind kind, Subject subject, long lock) {
  public static final int MAX_PER_CHANGE = 5000;

  /** A lock is a revocation that also bars new credentials. An unlock revives nothing. */
  public enum Kind {
    REVOKE,
    LOCK,
    UNLOCK
  }

  public Mark {
    if (kind != Kind.REVOKE && subject.kind().isCredential()) {
      throw Refused.invalid("A sign-in or a token can be revoked, but not locked or unlocked.");
    }
    if (lock < 0 || (kind != Kind.UNLOCK && lock != 0)) {
      throw Refused.invalid("Only an unlock names a lock, by its index.");
    }
  }

  /** Whether these only revoke the principal's own sign-ins and tokens, which anyone may do. */
  public static boolean allOwnedBy(List<Mark> marks, String principal) {
    return marks.stream()
        .map(Mark::subject)
        .allMatch(
            subject -> subject.kind().isCredential() && subject.principal().equals(principal));
  }

  public static Mark revoke(Subject subject) {
    return new Mark(Kind.REVOKE, subject, 0);
  }
}
