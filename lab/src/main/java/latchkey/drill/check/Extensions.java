package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Night.Step;
import latchkey.drill.history.Probe;

/** What a night's requests to extend came to. They were sent one after another. */
final class Extensions {
  private static final long LENGTH = Night.EXTENSION_S * Times.SECOND;

  /** How long a witness may still take a request that got no answer. */
  private static final long LATE_REQUEST = 10 * Times.SECOND;

  private final Region region;

  /** Those that the witness has or may have taken. */
  private final List<Step> requests;

  Extensions(Region region, List<Step> steps) {
    this.region = region;
    requests =
        steps.stream()
            .filter(it -> it.ask() == Ask.EXTEND)
            .filter(it -> it.probe().granted() || isInDoubt(it.probe()))
            .toList();
  }

  boolean mayCover(Span when) {
    return requests.stream()
        .filter(it -> it.probe().sentUs() < when.toUs() && mayBeASecond(it))
        .filter(it -> mayBeOneCut(it.probe(), when.fromUs()))
        .anyMatch(it -> when.fromUs() <= takenByUs(it.probe()) + LENGTH + Times.CLOCK_SLACK);
  }

  boolean surelyCover(Span when) {
    return requests.stream()
        .filter(it -> it.says(Night.EXTENDED))
        .map(Step::probe)
        .anyMatch(
            it ->
                it.answeredUs() <= when.fromUs()
                    && when.toUs() < it.sentUs() + LENGTH - Times.CLOCK_SLACK
                    && region.surelyCut.contain(new Span(it.sentUs(), when.toUs())));
  }

  /** Whether another person's request may have been waiting when the witness took this one. */
  boolean mayBeASecond(Step request) {
    return !request.says(Night.WAITING)
        && requests.stream()
            .filter(it -> !it.person().equals(request.person()) && !it.says(Night.EXTENDED))
            .map(Step::probe)
            .anyMatch(it -> mayWaitFor(it, request.probe()));
  }

  /** The request before it was another person's and was left waiting, and none is in doubt. */
  boolean isSurelyASecond(Step request) {
    int at = requests.indexOf(request);
    if (at < 1) {
      return false;
    }
    Step first = requests.get(at - 1);
    return first.says(Night.WAITING)
        && !first.person().equals(request.person())
        && region.surelyCut.contain(new Span(first.probe().sentUs(), request.probe().answeredUs()))
        && requests.subList(0, at - 1).stream()
            .allMatch(it -> takenByUs(it.probe()) <= first.probe().sentUs());
  }

  /** Any request between the two has used the first, or taken its place. */
  private boolean mayWaitFor(Probe first, Probe second) {
    var between = new Span(takenByUs(first), second.sentUs());
    return first.sentUs() < takenByUs(second)
        && mayBeOneCut(first, second.sentUs())
        && requests.stream()
            .map(Step::probe)
            .noneMatch(it -> it.granted() && between.contains(Span.of(it)));
  }

  private boolean mayBeOneCut(Probe request, long laterUs) {
    return region.mayBeBehind.contain(new Span(Math.min(request.answeredUs(), laterUs), laterUs));
  }

  private static long takenByUs(Probe request) {
    return request.answeredUs() + (request.granted() ? 0 : LATE_REQUEST);
  }

  /** A server says {@code no_audit} after the witness has taken the request. */
  private static boolean isInDoubt(Probe request) {
    return request.answer().leavesDoubt() || request.reason().equals("no_audit");
  }
}
