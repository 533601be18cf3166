package latchkey.feed;

import latchkey.wire.Since;

/** Something of which an {@link Outline} says only that it may have lost access. */
record Doubt(Kind kind, String name) {
  enum Kind {
    /** Some of its sign-ins or tokens have ended. */
    PRINCIPAL,
    /** It has lost a secret, or is under a new veto. */
    DEVICE,
    /** Some devices have left it. */
    GROUP,
    /** Some of its devices have moved, have lost a secret, or are under a new veto. */
    REGION,
    /** The engineer's password or code secret was replaced. Only a restore goes by this. */
    ENROLMENT,
    /** The principal is under a new veto. */
    @Since(7)
    VETOED;

    boolean isOfDevices() {
      return this == DEVICE || this == GROUP || this == REGION;
    }
  }
}
