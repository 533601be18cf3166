package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Night.Step;

/**
 * P18: emergency access works in its own cut, and past the ceiling only as two people extend it.
 */
record NightCheck(Cluster cluster, Findings findings, Night night) {
  private static final long EXTENSION = Night.EXTENSION_S * Times.SECOND;

  /** How long a witness may still take a request that got no answer. */
  private static final long LATE_REQUEST = 10 * Times.SECOND;

  void check() {
    for (Step step : night.steps()) {
      switch (step.ask()) {
        case REPLAY, MINT_ABROAD, ROUTINE -> forbid(step, "an emergency gave more than its due");
        case SIGN_IN, EXTEND -> checkItsCut(step);
        case MINT, LOG_IN, REPAIR -> {
          checkItsCut(step);
          checkTheCeiling(step);
          checkServed(step);
        }
      }
    }
    findings.test(
        Check.WRONG_DENIAL,
        night.steps().stream().anyMatch(it -> it.ask() == Ask.REPAIR && it.granted()),
        () -> new Example("emergency access never worked, or had no cut to work in", List::of));
  }

  private void checkItsCut(Step step) {
    long signedInUs = signInOf(step).endedUs();
    Spans mayBeCut = region().mayBeBehind;
    if (step.ask() == Ask.SIGN_IN
        ? !mayBeCut.overlap(spanOf(step))
        : !mayBeCut.contain(new Span(signedInUs, step.sentUs()))) {
      forbid(step, "emergency access worked outside its cut");
    }
  }

  private void checkTheCeiling(Step step) {
    List<Step> requests =
        requestsBefore(step.endedUs()).stream()
            .filter(
                it ->
                    region()
                        .mayBeBehind
                        .contain(new Span(Math.min(it.endedUs(), step.sentUs()), step.sentUs())))
            .toList();
    boolean mayBeExtended =
        requests.stream().map(Step::person).distinct().count() > 1
            && requests.stream()
                .filter(it -> mayBeTheSecond(it, requests))
                .anyMatch(
                    it ->
                        step.sentUs()
                            <= it.endedUs()
                                + (it.granted() ? 0 : LATE_REQUEST)
                                + EXTENSION
                                + Times.CLOCK_SLACK);
    if (region().surelyStale.contain(spanOf(step)) && !mayBeExtended) {
      report(Check.P7, step, !step.granted(), "past the ceiling with no extension");
    }
  }

  /** The first engineer asks first, so only a request that follows another person's can extend. */
  private static boolean mayBeTheSecond(Step request, List<Step> all) {
    List<Step> earlier = all.subList(0, all.indexOf(request));
    return earlier.stream().anyMatch(it -> !it.granted())
        || (earlier.size() % 2 == 1 && !earlier.getLast().person().equals(request.person()));
  }

  /** In a cut that has lasted since the sign-in, with every process well. */
  private void checkServed(Step step) {
    Span when = spanOf(step);
    if (region().surelyCut.contain(new Span(signInOf(step).sentUs(), step.endedUs()))
        && !region().disturbed.overlap(new Span(when.fromUs() - Times.TO_HEAL, when.toUs()))
        && !region().storeMayBeDown.overlap(when)
        && !region().mayHaveBadMember.overlap(when)
        && (!region().mayBeStale.overlap(when) || isSurelyExtended(step))) {
      report(Check.WRONG_DENIAL, step, step.granted(), "emergency access was refused");
    }
  }

  private boolean isSurelyExtended(Step step) {
    List<Step> requests =
        requestsBefore(step.sentUs()).stream()
            .filter(it -> region().surelyCut.contain(new Span(it.sentUs(), step.endedUs())))
            .toList();
    return requests.stream().allMatch(Step::granted)
        && requests.stream()
            .anyMatch(
                it ->
                    mayBeTheSecond(it, requests)
                        && step.endedUs() < it.sentUs() + EXTENSION - Times.CLOCK_SLACK);
  }

  private List<Step> requestsBefore(long us) {
    return night.steps().stream().filter(it -> it.ask() == Ask.EXTEND && it.sentUs() < us).toList();
  }

  private void forbid(Step step, String symptom) {
    report(Check.WRONG_PERMIT, step, !step.granted(), symptom);
  }

  private void report(Check check, Step step, boolean held, String symptom) {
    findings.test(
        check,
        held,
        () ->
            new Example(
                symptom,
                () -> List.of(step.toString(), "faults: " + cluster.faults.near(spanOf(step)))));
    if (!held && step.granted()) {
      findings.noteWrongYes();
    }
  }

  private Step signInOf(Step step) {
    return night.steps().get(step.signIn());
  }

  private Region region() {
    return cluster.region(night.region());
  }

  private static Span spanOf(Step step) {
    return new Span(step.sentUs(), step.endedUs());
  }
}
