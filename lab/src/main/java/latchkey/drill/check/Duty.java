package latchkey.drill.check;

import org.jspecify.annotations.Nullable;

/** The right answer to a request, before faults are considered. */
sealed interface Duty {

  /** Nothing explains a denial. */
  record Permit() implements Duty {}

  /** The history leaves open which answer is right. */
  record Either(Cause cause) implements Duty {}

  /** A permit is wrong, and breaks {@code promise} if there is one. */
  record Deny(Cause cause, @Nullable Check promise, String why) implements Duty {}

  /** A mark saved at this time is past its deadline, so a permit breaks P6. */
  record Revoked(String why, long savedUs, Cause cause) implements Duty {
    Revoked(String why, long savedUs) {
      this(why, savedUs, Cause.MARK);
    }
  }

  /** The stricter of the two; of equals, this one. */
  default Duty and(Duty other) {
    return other.strictness() > strictness() ? other : this;
  }

  private int strictness() {
    return switch (this) {
      case Permit _ -> 0;
      case Either _ -> 1;
      case Deny _, Revoked _ -> 2;
    };
  }

  /** The duty toward a credential that was issued at some moment of {@code issued}. */
  static Duty byAge(String what, Span issued, long lifetimeUs, Span when) {
    if (when.fromUs() - issued.toUs() > lifetimeUs + Times.CLOCK_SLACK) {
      return new Deny(Cause.EXPIRY, null, "the " + what + " has expired");
    }
    return when.toUs() - issued.fromUs() >= lifetimeUs - Times.CLOCK_SLACK
        ? new Either(Cause.EXPIRY)
        : new Permit();
  }
}
