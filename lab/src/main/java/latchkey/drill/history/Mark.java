package latchkey.drill.history;

import latchkey.wire.Since;

/**
 * One mark as it was submitted. An unlock is sent only once its lock is saved, and a subject has at
 * most one lock at a time.
 *
 * @param name the subject's name or id, which need not ever have been issued
 */
public record Mark(Kind kind, Subject subject, String name) {
  public static Mark revoke(Subject subject, String name) {
    return new Mark(Kind.REVOKE, subject, name);
  }

  /** What a mark does. */
  public enum Kind {
    REVOKE,
    LOCK,
    UNLOCK,
    /** A job's own: it kills the sign-in and its tokens, expires its logins, and bars nothing. */
    @Since(3)
    LOGOUT
  }

  /** What a mark names. */
  public enum Subject {
    PRINCIPAL,
    DEVICE,
    SIGN_IN,
    TOKEN
  }
}
