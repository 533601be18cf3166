package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Session;
import org.jspecify.annotations.Nullable;

/** Checks every showing of one token: P1, P2, and whether the one decision was right. */
record RedemptionCheck(Cluster cluster, Credentials credentials, Judge judge) {

  void check(Session session, Login login, Shell shell) {
    var revocation = credentials.withLogout(login.revocation(), session);
    var requests = Copies.of(session);
    Copies winner = null;
    for (var copies : requests) {
      if (copies.firstAnswerUs(Answer.YES)
          < (winner == null ? Times.NEVER : winner.firstAnswerUs(Answer.YES))) {
        winner = copies;
      }
    }
    for (var copies : requests) {
      Exchange first = null;
      for (var copy : copies.all()) {
        var when = new Span(Math.min(copies.firstSentUs(), copy.sentUs()), copy.answeredUs());
        var request =
            cluster.request(session, Operation.of(session, copy), Need.RECEIPT, copy, when);
        if (first != null && Answers.decided(copy)) {
          checkCopy(request, first);
          continue;
        }
        var duty =
            byOtherUses(copies, winner, requests, when)
                .and(credentials.duty(revocation, request))
                .and(
                    Duty.byAge(
                        "token",
                        Span.of(session.mints().getLast()),
                        cluster.run.limits().tokenLifetimeUs(),
                        when));
        judge.weigh(request, duty.and(shell.barDuty(request)), revocation);
        if (duty instanceof Duty.Permit
            && copy.answer() == Answer.NO
            && shell.wasSentOntoABar(request)) {
          judge.test(
              Check.WRONG_DENIAL, request, false, "its mint gave a name whose line was barred");
        }
        first = Answers.decided(copy) ? copy : first;
      }
    }
  }

  private void checkCopy(Request copy, Exchange first) {
    judge.findings().countRequest(copy.operation());
    // The order in which two answers were read is not always that in which they were decided.
    boolean followsRefusal =
        first.answer() == Answer.NO && first.answeredUs() < copy.timed().sentUs();
    if (followsRefusal || copy.when().toUs() - copy.when().fromUs() <= Times.RECEIPT) {
      boolean same = copy.answer() == first.answer();
      var what = "two copies of one request got different answers";
      judge.test(Check.P2, copy, same, what);
      judge.testThroughFaults(copy, same, what);
    }
  }

  /**
   * One request decides the token's fate. A refusal as "already used" needs another request that
   * may have come first and either won, or was refused for a reason of its own.
   */
  private static Duty byOtherUses(
      Copies copies, @Nullable Copies winner, List<Copies> requests, Span when) {
    if (winner != null && !winner.equals(copies)) {
      return winner.firstSentUs() <= when.toUs()
          ? new Duty.Deny(Cause.SPENT, Check.P1, "another request has redeemed the token")
          : new Duty.Permit();
    }
    for (var other : requests) {
      if (other.equals(copies)) {
        continue;
      }
      if (other.firstAnswerUs(Answer.NO) < when.fromUs()) {
        return new Duty.Deny(Cause.SPENT, Check.P2, "an earlier refusal has spent the token");
      }
      if (winner == null && other.mayHaveLoggedIn() && other.firstSentUs() <= when.toUs()) {
        return new Duty.Either(Cause.SPENT);
      }
    }
    return new Duty.Permit();
  }
}
