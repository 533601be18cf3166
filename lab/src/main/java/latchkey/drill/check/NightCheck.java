package latchkey.drill.check;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Predicate;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Night.Step;
import latchkey.drill.history.Probe;

/**
 * P18: emergency access works in its own cut, and past the ceiling only as two people extend it.
 */
final class NightCheck {
  /** From the start of a cut until each server of the region must know of it. */
  private static final long TO_NOTICE = 3 * Times.SECOND;

  private static final Duty NEVER =
      new Duty.Deny(Cause.RULE, null, "an emergency gave more than its due");
  private static final Duty NOT_ITS_CUT =
      new Duty.Deny(Cause.EXPIRY, null, "emergency access outside its cut");
  private static final Duty NOT_EXTENDED =
      new Duty.Deny(Cause.CEILING, Check.P7, "past the ceiling with no extension");
  private static final Duty OPEN = new Duty.Either(Cause.EXPIRY);

  private final Cluster cluster;
  private final Judge judge;
  private final Night night;
  private final Region region;
  private final Extensions extensions;

  NightCheck(Judge judge, Night night) {
    this.judge = judge;
    this.night = night;
    cluster = judge.cluster();
    region = cluster.region(night.region());
    extensions = new Extensions(region, night.steps());
  }

  void check() {
    for (Step step : night.steps()) {
      switch (step.ask()) {
        case STATUS -> {}
        case REPLAY, MINT_ABROAD, ROUTINE -> weigh(step, NEVER);
        case SIGN_IN -> weigh(step, toASignIn(step.probe()));
        case EXTEND -> checkARequest(step);
        case MINT, LOG_IN, REPAIR -> checkAUse(step);
      }
    }
    require(
        it -> it.ask() == Ask.REPAIR && it.probe().granted(),
        "emergency access never worked, or had no cut to work in");
    LongSummaryStatistics stale =
        night.steps().stream()
            .map(Step::probe)
            .filter(it -> it.reason().equals("stale"))
            .mapToLong(Probe::sentUs)
            .summaryStatistics();
    if (stale.getCount() > 0
        && stale.getMax() - stale.getMin() > Night.EXTENSION_S * Times.SECOND) {
      require(it -> it.says(Night.EXTENDED), "nobody extended emergency access past the ceiling");
    }
  }

  private void require(Predicate<Step> some, String symptom) {
    judge
        .findings()
        .test(
            Check.WRONG_DENIAL,
            night.steps().stream().anyMatch(some),
            () -> new Example(symptom, List::of));
  }

  private Duty toASignIn(Probe probe) {
    Span when = Span.of(probe);
    if (!region.mayBeBehind.overlap(when) || isBetweenTwoCurrents(probe)) {
      return NOT_ITS_CUT;
    }
    // A server that restarts forgets its challenges.
    return region.surelyCut.contain(new Span(when.fromUs() - TO_NOTICE, when.toUs()))
            && !cluster.servers.mayBeAway(probe.server(), when)
        ? new Duty.Permit()
        : OPEN;
  }

  private void checkAUse(Step step) {
    Span when = Span.of(step.probe());
    boolean isPastTheCeiling = region.surelyStale.contain(when) && !extensions.mayCover(when);
    Duty marked = byItsDevice(step);
    Duty duty = byItsCut(step).and(marked);
    weigh(step, isPastTheCeiling ? duty.and(NOT_EXTENDED) : duty);
    if (extensions.surelyCover(when) && marked instanceof Duty.Permit) {
      checkServedPastTheCeiling(step);
    }
  }

  private void checkARequest(Step step) {
    weigh(step, byItsCut(step));
    checkServedPastTheCeiling(step);
    if (step.says(Night.EXTENDED)) {
      judge.test(
          Check.P7, requestOf(step), extensions.mayBeASecond(step), "one person has extended");
    } else if (step.says(Night.WAITING) && extensions.isSurelyASecond(step)) {
      judge.test(Check.WRONG_DENIAL, requestOf(step), false, "two people have extended nothing");
    }
  }

  /** The judge would let the ceiling explain any failure. */
  private void checkServedPastTheCeiling(Step step) {
    Span when = Span.of(step.probe());
    boolean isCalm =
        !cluster.servers.mayBeAway(step.probe().server(), when)
            && !cluster.servers.mayBeImpaired(step.probe().server(), when)
            && !region.storeMayBeDown.overlap(when)
            && !region.storeMayHandOver.overlap(when);
    if (isCalm && byItsCut(step) instanceof Duty.Permit) {
      judge.test(
          Check.WRONG_DENIAL,
          requestOf(step),
          step.probe().granted(),
          "emergency access failed past the ceiling");
    }
  }

  private Duty byItsCut(Step step) {
    Span signedIn = Span.of(night.steps().get(step.signIn()).probe());
    Span when = Span.of(step.probe());
    var sinceTheSignIn = new Span(/* fromUs= */ signedIn.toUs(), /* toUs= */ when.fromUs());
    // A lease from before the cut may still say "current" just after the sign-in.
    var since = new Span(signedIn.toUs() + Times.TO_DENY, when.fromUs());
    if (!region.mayBeBehind.contain(sinceTheSignIn)
        || statesAt(step.probe()).stream()
            .anyMatch(it -> isCurrent(it) && since.contains(Span.of(it)))) {
      return NOT_ITS_CUT;
    }
    return region.surelyCut.contain(new Span(signedIn.fromUs(), when.toUs()))
            && region.surelyCut.contain(new Span(when.fromUs() - TO_NOTICE, when.toUs()))
        ? new Duty.Permit()
        : OPEN;
  }

  /** A visit keeps the shell of its first login, and each login follows its mint. */
  private Duty byItsDevice(Step step) {
    Credentials credentials = judge.evidence().credentials();
    Request request = requestOf(step);
    if (step.ask() == Ask.MINT) {
      return credentials.deviceLockDuty(request);
    }
    List<Step> steps = night.steps();
    Step login =
        step.ask() == Ask.LOG_IN
            ? step
            : steps.stream()
                .filter(it -> it.ask() == Ask.LOG_IN && it.signIn() == step.signIn())
                .filter(it -> it.probe().granted())
                .findFirst()
                .orElseThrow();
    Span minted = Span.of(steps.get(steps.indexOf(login) - 1).probe());
    return credentials.dutyIfHeard(credentials.ofDevice(request, minted), request);
  }

  private boolean isBetweenTwoCurrents(Probe probe) {
    List<Probe> states = statesAt(probe);
    Optional<Probe> before =
        states.reversed().stream().filter(it -> it.answeredUs() <= probe.sentUs()).findFirst();
    Optional<Probe> after =
        states.stream().filter(it -> it.sentUs() >= probe.answeredUs()).findFirst();
    return before.filter(NightCheck::isCurrent).isPresent()
        && after.filter(NightCheck::isCurrent).isPresent()
        && !region.mayLackMajority.overlap(
            new Span(before.orElseThrow().sentUs(), after.orElseThrow().answeredUs()));
  }

  /** All that the server of this request has said of itself. */
  private List<Probe> statesAt(Probe probe) {
    return night.steps().stream()
        .filter(it -> it.ask() == Ask.STATUS && it.probe().server() == probe.server())
        .map(Step::probe)
        .toList();
  }

  private static boolean isCurrent(Probe status) {
    return status.reason().equals("current");
  }

  private void weigh(Step step, Duty duty) {
    judge.weighWhateverTheCeiling(requestOf(step), duty, Revocation.NONE);
  }

  private Request requestOf(Step step) {
    Need need =
        switch (step.ask()) {
          case STATUS, SIGN_IN, REPLAY, EXTEND -> Need.LEASE;
          case MINT, MINT_ABROAD -> Need.NEW_TOKEN;
          case LOG_IN -> Need.RECEIPT;
          case REPAIR, ROUTINE -> Need.LINE;
        };
    return cluster.request(night, Operation.PROBE, need, step.probe());
  }
}
