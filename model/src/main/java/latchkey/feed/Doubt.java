package latchkey.feed;

/** Something of which an {@link Outline} says only that it may have lost access. */
record Doubt(Kind kind, String name) {
  enum Kind {
    /** Some of its sign-ins or tokens have ended, or it is under a new veto. */
    PRINCIPAL,
    /** It has lost a secret, or is under a new veto. */
    DEVICE,
    /** Some devices have left it. */
    GROUP,
    /** Some of its devices have moved, have lost a secret, or are under a new veto. */
    REGION,
    /** The engineer's password or code secret was replaced. Only a restore goes by this. */
    ENROLMENT
  }
}
