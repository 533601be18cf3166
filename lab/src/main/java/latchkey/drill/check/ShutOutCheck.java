package latchkey.drill.check;

import java.util.Arrays;
import java.util.List;
import latchkey.drill.history.ShutOut;

/** P15: a local lock is never lifted and never lost, and is saved once. */
record ShutOutCheck(Cluster cluster, Findings findings) {
  void check(ShutOut lock) {
    long dueUs = lock.takenUs() + Times.TO_DENY;
    var due = lock.probes().stream().filter(probe -> probe.sentUs() >= dueUs).toList();
    test(lock, !due.isEmpty(), "a local lock was never taken, or never put to the test");
    for (ShutOut.Probe probe : due) {
      var when = new Span(probe.sentUs(), probe.sentUs());
      findings.test(
          Check.P15,
          !probe.granted(),
          () ->
              new Example(
                  "a local lock let a " + probe.what() + " through",
                  () ->
                      List.of(
                          lock.job() + " at " + probe.server() + ", " + Times.text(probe.sentUs()),
                          "faults: " + cluster.faults.near(when))));
      if (probe.granted()) {
        findings.noteWrongYes();
      }
    }
    test(lock, lock.savedAt().length <= 1, "a local lock was saved twice");
    if (cluster.faults.all().stream().noneMatch(fault -> fault.undoneUs() == Times.NEVER)) {
      test(
          lock,
          lock.locks().equals(List.of("operator")),
          "a local lock did not become one ordinary lock");
    }
  }

  private void test(ShutOut lock, boolean held, String symptom) {
    findings.test(
        Check.P15,
        held,
        () ->
            new Example(
                symptom,
                () ->
                    List.of(
                        "%s was locked at %s, has the locks %s, and was saved at %s"
                            .formatted(
                                lock.job(),
                                Times.text(lock.takenUs()),
                                lock.locks(),
                                Arrays.toString(lock.savedAt())))));
  }
}
