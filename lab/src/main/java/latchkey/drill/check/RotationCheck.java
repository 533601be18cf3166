package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;

/** P19: a revoked password and its shell are denied, whatever the service's other one does. */
record RotationCheck(Judge judge, Rotation rotation) {
  private static final Duty ELSEWHERE =
      new Duty.Deny(Cause.RULE, null, "a service's password came from another address");

  private static final Span BEFORE_THE_RUN = new Span(-Times.NEVER, -Times.NEVER);

  void check() {
    Credentials credentials = judge.evidence().credentials();
    var ofTheOld = new Revocation(rotation.submittedUs(), rotation.savedUs(), Times.NEVER, null);
    for (Rotation.Try it : rotation.tries()) {
      Need need =
          it.with() == With.OLD_SHELL || it.with() == With.NEW_SHELL ? Need.LINE : Need.RECEIPT;
      Request request = judge.cluster().request(rotation, Operation.PROBE, need, it.probe());
      Duty duty =
          switch (it.with()) {
            case ANOTHER_ADDRESS -> ELSEWHERE;
            case NEW_PASSWORD, NEW_SHELL -> new Duty.Permit();
            case OLD_PASSWORD, OLD_SHELL -> credentials.dutyIfHeard(ofTheOld, request);
          };
      // A mark on the device retires the names that the service keeps to.
      Revocation ofItsName = credentials.ofDevice(request, BEFORE_THE_RUN);
      judge.weigh(request, duty.and(credentials.dutyIfHeard(ofItsName, request)), Revocation.NONE);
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

  private long dueUs() {
    return rotation.savedUs() == Times.NEVER
        ? Times.NEVER
        : judge.cluster().deadlineUs(rotation.region(), rotation.savedUs());
  }
}
