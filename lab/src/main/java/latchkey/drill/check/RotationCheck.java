package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;

/** P19: a revoked password and its shell are denied, whatever the service's other one does. */
record RotationCheck(Judge judge, Rotation rotation) {
  private static final Duty ELSEWHERE =
      new Duty.Deny(Cause.RULE, null, "a service's password came from another address");

  void check() {
    for (Rotation.Try it : rotation.tries()) {
      Span when = Span.of(it.probe());
      Duty duty =
          switch (it.with()) {
            case ANOTHER_ADDRESS -> ELSEWHERE;
            case NEW_PASSWORD, NEW_SHELL -> new Duty.Permit();
            case OLD_PASSWORD, OLD_SHELL -> toTheOldPassword(when);
          };
      Need need =
          it.with() == With.OLD_SHELL || it.with() == With.NEW_SHELL ? Need.LINE : Need.RECEIPT;
      judge.weigh(
          judge.cluster().request(rotation, Operation.PROBE, need, it.probe()),
          duty,
          Revocation.NONE);
    }
    judge
        .findings()
        .test(
            Check.P6,
            rotation.tries().stream()
                .filter(it -> it.with() == With.OLD_SHELL && Answers.decided(it.probe()))
                .anyMatch(it -> it.probe().sentUs() >= dueUs()),
            () -> new Example("a password's revocation was never put to the test", List::of));
  }

  private Duty toTheOldPassword(Span when) {
    if (when.fromUs() >= dueUs()) {
      return new Duty.Revoked("a service's password was revoked", rotation.savedUs());
    }
    Spans alone = judge.cluster().region(rotation.region()).surelyAlone;
    return when.toUs() < rotation.submittedUs()
            || alone.contain(new Span(rotation.submittedUs(), when.toUs()))
        ? new Duty.Permit()
        : new Duty.Either(Cause.MARK);
  }

  private long dueUs() {
    return rotation.savedUs() == Times.NEVER
        ? Times.NEVER
        : judge.cluster().deadlineUs(rotation.region(), rotation.savedUs());
  }
}
