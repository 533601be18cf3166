package latchkey.drill.check;

import java.util.List;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Session;
import latchkey.drill.workload.Fault;

/** Where a run's drains had put each region's tokens and logins. */
record Drains(Cluster cluster, List<FaultSpan> all) {
  /** The region that a server asks in place of this one. While devices move, it may be either. */
  int keeperOf(int home, int serverRegion, Span when) {
    for (FaultSpan drain : all) {
      long fromUs = isALoss(drain) ? drain.appliedUs() + Times.TO_DENY : drain.appliedUs();
      if (drain.region() == home
          && new Span(fromUs, drain.undoUs()).contains(when)
          && mayKnow(drain, serverRegion, when)) {
        return drain.peer();
      }
    }
    return home;
  }

  /** Whether the request and its mint may have gone to different sides of a lost region. */
  boolean mayPart(Session session, Request request) {
    var mint = Span.of(session.mints().getLast());
    int minter = cluster.regionOf(session.mints().getLast());
    return all.stream()
        .filter(it -> isALoss(it) && it.region() == cluster.homeOf(session))
        .anyMatch(
            it ->
                (mayNotKnow(it, minter, mint) && mayKnow(it, request.region(), request.when()))
                    || (mayKnow(it, minter, mint)
                        && mayNotKnow(it, request.region(), request.when())));
  }

  /** Whether a cut may have lain between a redemption and the side that has its token. */
  boolean mayMissItsToken(Request request) {
    if (request.need() != Need.RECEIPT || !(request.owner() instanceof Session session)) {
      return false;
    }
    return mayPart(session, request)
        && all.stream()
            .filter(it -> isALoss(it) && it.region() == cluster.homeOf(session))
            .anyMatch(it -> cluster.region(it.region()).mayBeCutFrom(it.peer(), request.when()));
  }

  private boolean mayKnow(FaultSpan drain, int region, Span when) {
    return drain.beginUs() <= when.toUs()
        && !cluster.region(region).surelyAlone.contain(new Span(drain.beginUs(), when.toUs()));
  }

  private boolean mayNotKnow(FaultSpan drain, int region, Span when) {
    return when.fromUs() <= cluster.deadlineUs(region, drain.appliedUs());
  }

  private static boolean isALoss(FaultSpan drain) {
    return drain.action() == Fault.Action.DRAIN_LOST;
  }
}
