package latchkey.drill.check;

import java.util.List;
import java.util.stream.Collectors;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Mark;
import latchkey.drill.history.SignIn;

/** Checks sign-ins: P3, P4, and locks. */
record SignInCheck(Cluster cluster, Marks marks, Judge judge) {
  private static final long STEP_US = 30 * Times.SECOND;

  void check(List<SignIn> signIns) {
    for (var ofPrincipal :
        signIns.stream().collect(Collectors.groupingBy(SignIn::principal)).values()) {
      for (var signIn : ofPrincipal) {
        if (cluster.run.principals().get(signIn.principal()).engineer()) {
          checkCode(signIn, ofPrincipal.stream().filter(other -> !other.equals(signIn)).toList());
        } else {
          checkKey(signIn);
        }
      }
    }
  }

  private void checkKey(SignIn signIn) {
    for (var call : signIn.calls()) {
      var request = cluster.request(signIn, Operation.SIGN_IN, Need.LEASE, call);
      var locked =
          marks.lockDuty(
              Mark.Subject.PRINCIPAL,
              nameOf(signIn),
              request.when(),
              savedUs -> cluster.deadlineUs(request, savedUs));
      judge.weigh(request, locked, Revocation.NONE);
    }
  }

  private void checkCode(SignIn signIn, List<SignIn> others) {
    for (var call : signIn.calls()) {
      var request = cluster.request(signIn, Operation.SIGN_IN, Need.DIRECTORY, call);
      // A retry may get what the first try decided.
      var when = new Span(signIn.calls().getFirst().sentUs(), call.answeredUs());
      var duty =
          byOtherUses(signIn, call, when, others)
              .and(marks.lockDuty(Mark.Subject.PRINCIPAL, nameOf(signIn), when, savedUs -> savedUs))
              .and(byClock(signIn.step(), when));
      judge.weigh(request, duty, Revocation.NONE);
      if (Answers.mayHaveArrived(call)
          && cluster.region(request.region()).surelyCut.contain(request.when())) {
        judge.test(
            Check.P4,
            request,
            !Answers.decided(call),
            "a code was judged without a directory majority");
      }
    }
  }

  private static Duty byOtherUses(SignIn signIn, Call call, Span when, List<SignIn> others) {
    Duty duty = new Duty.Permit();
    for (var other : others) {
      var last = other.calls().getLast();
      boolean mayComeFirst =
          other.calls().stream()
              .anyMatch(each -> Answers.mayHaveArrived(each) && each.sentUs() <= when.toUs());
      if (other.step() < signIn.step() || !mayComeFirst || last.answer() == Answer.NO) {
        continue;
      }
      // Of two that both signed in with one step, only the later answer counts as wrong.
      boolean cameFirst =
          other.step() == signIn.step()
              ? call.answer() != Answer.YES || last.answeredUs() <= when.toUs()
              : last.answeredUs() < when.fromUs();
      if (last.answer() == Answer.YES && cameFirst) {
        return new Duty.Deny(Cause.SPENT, Check.P3, "the code's step is already spent");
      }
      duty = new Duty.Either(Cause.SPENT);
    }
    return duty;
  }

  /** A code is good from one step before its own until one step after. */
  private Duty byClock(long step, Span when) {
    long stepStartUs = step * STEP_US - cluster.run.startEpochUs();
    var good = new Span(stepStartUs - STEP_US, stepStartUs + 2 * STEP_US);
    var widened = new Span(when.fromUs() - Times.CLOCK_SLACK, when.toUs() + Times.CLOCK_SLACK);
    if (!good.overlaps(widened)) {
      return new Duty.Deny(Cause.EXPIRY, null, "the code is for another time");
    }
    return cluster
        .restores
        .codeDuty(good.fromUs(), when)
        .and(good.contains(widened) ? new Duty.Permit() : new Duty.Either(Cause.EXPIRY));
  }

  private String nameOf(SignIn signIn) {
    return cluster.run.principals().get(signIn.principal()).name();
  }
}
