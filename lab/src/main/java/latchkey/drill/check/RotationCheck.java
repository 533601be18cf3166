package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;

/** P19: a revoked password and its shell are denied, whatever the service's other one does. */
record RotationCheck(Cluster cluster, Findings findings) {
  void check(Rotation rotation) {
    Region region = cluster.region(rotation.region());
    long dueUs =
        rotation.savedUs() == Times.NEVER ? Times.NEVER : region.deadlineUs(rotation.savedUs());
    for (Rotation.Try it : rotation.tries()) {
      boolean isOld = it.with() == With.OLD_PASSWORD || it.with() == With.OLD_SHELL;
      if (it.with() == With.ANOTHER_ADDRESS) {
        test(Check.WRONG_PERMIT, it, !it.granted(), "a password worked from another address");
      } else if (isOld && it.sentUs() >= dueUs) {
        test(Check.P6, it, !it.granted(), "a revoked password or its shell got through");
      } else if (region.surelyStale.contain(spanOf(it))) {
        test(Check.P7, it, !it.granted(), "a service was served past the ceiling");
      } else if ((!isOld || it.endedUs() < rotation.submittedUs())
          && !region.mayBeStale.plus(region.reopened).overlap(spanOf(it))) {
        test(Check.WRONG_DENIAL, it, it.granted(), "a good password or its shell was refused");
      }
    }
    findings.test(
        Check.P6,
        rotation.tries().stream()
            .anyMatch(it -> it.with() == With.OLD_SHELL && it.sentUs() >= dueUs),
        () -> new Example("a password's revocation was never put to the test", List::of));
  }

  private void test(Check check, Rotation.Try it, boolean held, String symptom) {
    findings.test(
        check,
        held,
        () ->
            new Example(
                symptom,
                () -> List.of(it.toString(), "faults: " + cluster.faults.near(spanOf(it)))));
    if (!held && it.granted()) {
      findings.noteWrongYes();
    }
  }

  private static Span spanOf(Rotation.Try it) {
    return new Span(it.sentUs(), it.endedUs());
  }
}
