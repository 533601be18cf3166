package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Session;

/**
 * Weighs each answer against its duty and the faults, and counts it under every promise that it put
 * to the test. One wrong answer can therefore break several checks.
 */
record Judge(
    Cluster cluster,
    List<Spans> reconciling,
    OverloadCheck overloads,
    Evidence evidence,
    Findings findings) {
  private static final Duty PAST_CEILING =
      new Duty.Deny(Cause.CEILING, Check.P7, "the region is past the ceiling");

  /**
   * Weighs one answer, or its absence.
   *
   * @param revocation the marks on the credential that the request used
   */
  void weigh(Request request, Duty owed, Revocation revocation) {
    boolean needsLease = request.need() != Need.DIRECTORY && !request.need().isRecord();
    var duty = needsLease && cluster.surelyStale(request) ? PAST_CEILING.and(owed) : owed;
    weighWhateverTheCeiling(request, duty, revocation);
  }

  /** The same for emergency access, which may go on past the ceiling. */
  void weighWhateverTheCeiling(Request request, Duty duty, Revocation revocation) {
    if (request.timed().dueUs() >= 0) {
      findings.countRequest(request.operation());
    }
    if (request.need().isLogin()) {
      testHoldUp(request);
    }
    if (duty instanceof Duty.Permit && overloads.isCase(request)) {
      boolean held = request.answer() == Answer.YES && request.timed().tookUs() <= Times.TO_ANSWER;
      test(Check.P14, request, held, "a good command had no permit within 2 s under overload");
    }
    if (!Answers.decided(request.timed()) && request.answer() != Answer.MALFORMED) {
      boolean excused = weighSilence(request);
      // A device runs the command on ERROR or silence, so where a denial is owed that is a permit.
      boolean ran =
          request.need() == Need.LINE
              && !cluster.hasNoFallback(request)
              && request.answer() != Answer.NOT_SENT
              && (request.answer() == Answer.UNAVAILABLE || !excused);
      if (!ran || duty instanceof Duty.Permit) {
        return;
      }
    }
    switch (duty) {
      case Duty.Permit _ -> expectPermit(request, revocation);
      case Duty.Either(var cause) -> allowEither(request, cause);
      case Duty.Deny(var cause, var promise, var why) -> {
        expectDenial(request, cause, why);
        if (promise != null) {
          test(promise, request, denied(request), why);
        }
      }
      case Duty.Revoked revoked -> expectRevoked(request, revoked);
    }
  }

  /** Counts one case of a check, with this request as the example if it did not hold. */
  void test(Check check, Request request, boolean held, String what) {
    findings.test(check, held, () -> evidence.of(request, what));
    // A yes that came late is not wrong in itself.
    if (!held && request.answer() == Answer.YES && check != Check.P12 && check != Check.P14) {
      findings.noteWrongYes();
    }
  }

  /** Counts one case of P11 if a node was away or coming back. */
  void testThroughFaults(Request request, boolean held, String what) {
    if (cluster.region(request.home()).disturbed.overlap(request.when())) {
      test(Check.P11, request, held, what);
    }
  }

  private void expectPermit(Request request, Revocation revocation) {
    boolean permitted = request.answer() == Answer.YES;
    var cause = denied(request) ? cluster.explainDenial(request) : null;
    if (cause != null) {
      findings.countDenial(cause);
      if (cause == Cause.CEILING) {
        long atUs = request.when().toUs();
        cluster
            .region(request.home())
            .outageAround(atUs)
            .ifPresent(outage -> findings.noteClosedAfterHeal(atUs - outage.toUs()));
      }
      return;
    }
    if (permitted && request.need().isRecord()) {
      return;
    }
    var what = "no mark, rule, bar or fault explains it";
    test(Check.WRONG_DENIAL, request, permitted, what);
    testThroughFaults(request, permitted, what);
    testService(request, permitted, what);
    if (revocation.refusedUs() < request.when().toUs()) {
      test(
          Check.P8, request, permitted, "denied, though the only change that names it was refused");
    }
  }

  private void allowEither(Request request, Cause cause) {
    if (denied(request)) {
      findings.countDenial(cause);
    } else if (request.answer() == Answer.MALFORMED) {
      test(Check.WRONG_DENIAL, request, false, "the reply is malformed");
    }
  }

  private void expectDenial(Request request, Cause cause, String why) {
    if (denied(request)) {
      findings.countDenial(cause);
    }
    test(Check.WRONG_PERMIT, request, denied(request), why);
    testThroughFaults(request, denied(request), why);
  }

  private void expectRevoked(Request request, Duty.Revoked revoked) {
    expectDenial(request, revoked.cause(), revoked.why());
    test(Check.P6, request, denied(request), revoked.why());
    var sinceSaved = new Span(revoked.savedUs(), request.when().toUs());
    if (cluster.directoryHitDuring(sinceSaved)) {
      test(
          Check.P5,
          request,
          denied(request),
          "a saved mark is not enforced after a directory member's fault");
    }
    // A server that denies because it cannot judge has not shown that it kept the mark.
    if (cluster.servers.restartedDuring(request.timed().server(), sinceSaved)
        && !(denied(request) && request.timed().isUnsure())) {
      test(
          Check.P9,
          request,
          denied(request),
          "a saved mark is not enforced after the server's restart");
    }
  }

  /** P12: a mint or a redemption has its answer in time, whatever one member does. */
  private void testHoldUp(Request request) {
    if (cluster.mayMeetBadMember(request) && !excusesSilence(request)) {
      boolean held =
          request.timed().tookUs() <= Times.HOLD_UP
              && (Answers.decided(request.timed())
                  || cluster.mayMeetHandOver(request)
                  || overloads.isRefusalWhileCold(request));
      test(Check.P12, request, held, "one bad member held a login up for over 2 s");
    }
  }

  private boolean excusesSilence(Request request) {
    return cluster.explainsSilence(request) || mayUseNewerSignIn(request);
  }

  /** P14 lets a full region refuse new work, but not where another promise says that it serves. */
  private boolean excusesRefusal(Request request) {
    return overloads.isRefusalWhileCold(request)
        || (overloads.isRefusalWhileFull(request) && !isServicePromised(request));
  }

  private boolean isServicePromised(Request request) {
    var home = cluster.region(request.home());
    var when = request.when();
    return (request.need().isLogin() && cluster.mayMeetBadMember(request))
        || (isRegional(request)
            && (home.surelyCut.overlap(when)
                || home.reopened.overlap(when)
                || reconciling.get(request.home()).overlap(when)));
  }

  private static boolean isRegional(Request request) {
    return !request.forwarded() && request.need() != Need.DIRECTORY;
  }

  /** Returns whether a fault excuses it. */
  private boolean weighSilence(Request request) {
    if (excusesSilence(request) || excusesRefusal(request) || cluster.mayMeetHandOver(request)) {
      return true;
    }
    var what = "no fault explains it";
    findings.countUnexplained(request, evidence.of(request, what));
    if (request.answer() != Answer.NOT_SENT) {
      testService(request, false, what);
    }
    return false;
  }

  /** A region that is behind cannot judge a sign-in that another region issued meanwhile. */
  private boolean mayUseNewerSignIn(Request request) {
    if (request.need() != Need.NEW_TOKEN || !(request.owner() instanceof Session session)) {
      return false;
    }
    var issued = evidence.credentials().signInOf(session);
    var region = cluster.region(request.region());
    return issued.region() != request.region()
        && region.mayBeBehind.overlap(request.when())
        && region.deadlineUs(issued.when().toUs()) >= request.when().fromUs();
  }

  /** P7, P10 and P12 promise service, so silence breaks them as a denial does. */
  private void testService(Request request, boolean served, String what) {
    if (!isRegional(request)) {
      return;
    }
    var region = cluster.region(request.home());
    if (region.surelyCut.overlap(request.when())) {
      test(Check.P7, request, served, what);
    } else if (region.reopened.overlap(request.when())) {
      test(Check.P7, request, served, "the region has not reopened after its heal");
    }
    if (reconciling.get(request.home()).overlap(request.when())) {
      test(Check.P10, request, served, what);
    }
    if (request.need() == Need.LINE && cluster.mayMeetBadMember(request)) {
      test(Check.P12, request, served, what);
    }
  }

  private static boolean denied(Request request) {
    return request.answer() == Answer.NO;
  }
}
