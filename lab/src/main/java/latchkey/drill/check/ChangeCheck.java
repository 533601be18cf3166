package latchkey.drill.check;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change;
import latchkey.drill.history.Mark;

/** Checks the answers to changes: P5 and P8. What their marks then do is checked where they hit. */
record ChangeCheck(Cluster cluster, Credentials credentials, Judge judge) {

  void check(List<Change> changes) {
    for (var change : changes) {
      for (var call : change.calls()) {
        var request = cluster.request(change, Operation.of(change), Need.DIRECTORY, call);
        var duty = dutyOf(change, request);
        judge.weigh(request, duty, Revocation.NONE);
        if (Answers.mayHaveArrived(call)
            && (duty instanceof Duty.Permit || call.answer() != Answer.NO)
            && cluster.region(request.region()).surelyCut.contain(request.when())) {
          checkInCut(request);
        }
      }
    }
  }

  /** A job logs out with its own sign-in, which another mark or an earlier try may have killed. */
  private Duty dutyOf(Change change, Request request) {
    if (change.marks().size() != 1 || change.marks().getFirst().kind() != Mark.Kind.LOGOUT) {
      var restored = cluster.restores.onTheAdmin();
      // Only the directory saves a change, and it is in the new era from its launch.
      return restored.fromUs() <= request.when().fromUs()
          ? new Duty.Revoked("a restore has ended the admin's sign-in", restored.savedUs())
          : credentials.duty(restored, request);
    }
    String signIn = change.marks().getFirst().name();
    boolean mayBeDone =
        change.calls().stream()
            .anyMatch(it -> it.answer().leavesDoubt() && it.sentUs() < request.when().fromUs());
    var duty = credentials.signInDuty(signIn, credentials.ofSignIn(signIn), request);
    return mayBeDone || !(duty instanceof Duty.Permit) ? new Duty.Either(Cause.MARK) : duty;
  }

  private void checkInCut(Request request) {
    var answer = request.answer();
    if (answer == Answer.YES) {
      judge.test(Check.P5, request, false, "saved without a directory majority");
    }
    boolean visible = answer == Answer.UNAVAILABLE || answer == Answer.UNKNOWN;
    if (visible
        || answer == Answer.YES
        || !cluster.servers.mayBeAway(request.timed().server(), request.when())) {
      judge.test(
          Check.P8,
          request,
          visible,
          "a change in a cut region was neither refused nor reported unknown");
    }
  }

  /** A log that has lost nothing gives a later change a higher index. */
  void checkOrder(List<Submission> changes) {
    var saved = changes.stream().filter(Submission::isSaved).toList();
    var earlier =
        new ArrayDeque<>(
            saved.stream().sorted(Comparator.comparingLong(Submission::savedUs)).toList());
    Submission highest = null;
    for (var change :
        saved.stream().sorted(Comparator.comparingLong(Submission::submittedUs)).toList()) {
      while (!earlier.isEmpty() && earlier.getFirst().savedUs() < change.submittedUs()) {
        var next = earlier.removeFirst();
        highest = highest == null || next.index() > highest.index() ? next : highest;
      }
      if (highest != null) {
        var before = highest;
        judge
            .findings()
            .test(
                Check.P5,
                change.index() > before.index(),
                () ->
                    new Example(
                        "the directory used an index again",
                        () ->
                            List.of(
                                "earlier: " + before,
                                "later: " + change,
                                "faults: "
                                    + cluster.faults.near(
                                        new Span(before.savedUs(), change.savedUs())))));
      }
    }
  }
}
