package latchkey.drill.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Entry;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;
import latchkey.drill.history.Timed;
import org.jspecify.annotations.Nullable;

/** The cluster as the faults left it: what it owed a request, and what excuses it. */
final class Cluster {
  final Run run;
  final Faults faults;
  final Servers servers;
  final Budget budget;
  final PowerLosses powerLosses;
  final HangUps hangUps;
  final Restores restores;
  final Drains drains;
  private final List<Region> regions;
  private final long[] directoryFaultsUs;

  Cluster(Run run, List<FaultSpan> spans) {
    this.run = run;
    faults = Faults.of(run, spans);
    servers = new Servers(faults);
    budget = new Budget(run);
    powerLosses = new PowerLosses(faults);
    hangUps = new HangUps(faults, servers);
    restores = new Restores(faults);
    drains = new Drains(this, spans.stream().filter(it -> it.action().isADrain()).toList());
    regions =
        IntStream.range(0, run.regions().size())
            .mapToObj(region -> new Region(region, faults))
            .toList();
    directoryFaultsUs =
        spans.stream().filter(Region::hitsDirectory).mapToLong(FaultSpan::beginUs).toArray();
  }

  Region region(int region) {
    return regions.get(region);
  }

  int regionOf(Timed timed) {
    return run.servers().get(timed.server()).region();
  }

  /** The region that keeps its token and its login. */
  int homeOf(Session session) {
    return session.stoodIn()
        ? session.clientRegion()
        : run.devices().get(session.device()).region();
  }

  /**
   * The session's mint at this place. A region with a majority must stand in for one that is gone.
   */
  Request mint(Session session, int at) {
    Call call = session.mints().get(at);
    var when = Span.of(call);
    int asked = regionOf(call);
    int home = drains.keeperOf(run.devices().get(session.device()).region(), asked, when);
    boolean mustStandIn =
        at >= session.mints().size() - session.standInAsks()
            && region(home).surelyGone.contain(when)
            && !region(asked).directoryMayStall.overlap(when);
    int keeper = mustStandIn || (session.stoodIn() && call.answer() == Answer.YES) ? asked : home;
    return new Request(
        Operation.ofMint(run, session), Need.NEW_TOKEN, call, asked, keeper, when, session);
  }

  /** A request about a session's device. */
  Request request(Session session, Operation operation, Need need, Timed timed, Span when) {
    return new Request(
        operation,
        need,
        timed,
        regionOf(timed),
        drains.keeperOf(homeOf(session), regionOf(timed), when),
        when,
        session);
  }

  /** A request that concerns no other region than its server's. */
  Request request(Entry owner, Operation operation, Need need, Timed call) {
    return new Request(operation, need, call, regionOf(call), regionOf(call), Span.of(call), owner);
  }

  /** P6: when a mark saved at this time binds both regions that a request passes through. */
  long deadlineUs(Request request, long savedUs) {
    return Math.max(deadlineUs(request.region(), savedUs), deadlineUs(request.home(), savedUs));
  }

  /** P6: a region is bound once it reaches a majority, or just one region that has the mark. */
  long deadlineUs(int region, long savedUs) {
    long us = region(region).deadlineUs(savedUs);
    for (int other = 0; other < regions.size(); other++) {
      us = Math.min(us, region(region).heardFromUs(other, region(other).deadlineUs(savedUs)));
    }
    return us;
  }

  boolean directoryHitDuring(Span when) {
    return Arrays.stream(directoryFaultsUs).anyMatch(us -> when.contains(new Span(us, us)));
  }

  boolean surelyStale(Request request) {
    return region(request.home()).surelyStale.contain(request.when());
  }

  /** What, among the faults, can make a server say no to this request. */
  @Nullable Cause explainDenial(Request request) {
    if (request.need() == Need.DIRECTORY || request.need().isRecord()) {
      return null;
    }
    if (mayBeStale(request)) {
      return Cause.CEILING;
    }
    if (request.need() != Need.NEW_TOKEN
        && request.owner() instanceof Session session
        && drains.mayPart(session, request)) {
      return Cause.NO_LOGIN;
    }
    if (request.need() != Need.LINE) {
      return null;
    }
    var when = request.when();
    int server = request.timed().server();
    boolean unsure =
        region(request.region()).storeMayBeDown.overlap(when)
            || region(request.home()).storeMayBeDown.overlap(when)
            || mayMissHome(request)
            || servers.mayHaveHadNoTime(server, when, request.device())
            || (servers.mayReachNobody(server, when)
                && (request.answer() != Answer.NO || !hasNoFallback(request)));
    return unsure ? Cause.FAULT : null;
  }

  /** Whether a fault can have left this request with neither a yes nor a no. */
  boolean explainsSilence(Request request) {
    var when = Span.of(request.timed());
    if (request.answer() == Answer.NOT_SENT) {
      return servers.mayBeOut(request.timed().server(), when.fromUs());
    }
    if (servers.mayBeAway(request.timed().server(), when)
        || powerLosses.explain(request)
        || hangUps.explain(request)) {
      return true;
    }
    if (!Answers.mayHaveArrived(request.timed())) {
      return false;
    }
    var region = region(request.region());
    boolean impaired = servers.mayBeImpaired(request.timed().server(), when);
    return switch (request.need()) {
      case LINE ->
          request.answer() == Answer.UNAVAILABLE
              && hasNoFallback(request)
              && explainDenial(request) != null;
      case AUDIT -> impaired || region.storeMayBeDown.overlap(when) || mayMissHome(request);
      case DIRECTORY -> impaired || region.directoryMayStall.overlap(when);
      case NEW_TOKEN, RECEIPT, LEASE, COUNT ->
          impaired
              || region.storeMayBeDown.overlap(when)
              || region(request.home()).storeMayBeDown.overlap(when)
              || mayMissHome(request)
              || drains.mayMissItsToken(request)
              || mayBeStale(request);
    };
  }

  /** Whether ERROR and silence are safe, because the device then asks another server or denies. */
  boolean hasNoFallback(Request request) {
    return request.device() >= 0 && run.devices().get(request.device()).noFallback();
  }

  boolean mayMeetBadMember(Request request) {
    return region(request.home()).mayHaveBadMember.overlap(Span.of(request.timed()));
  }

  /** Whether it needs the store, and ended within the time that P12 gives a shard to recover. */
  boolean mayMeetHandOver(Request request) {
    if (request.need() == Need.LINE
        || request.need() == Need.AUDIT
        || !Answers.mayHaveArrived(request.timed())) {
      return false;
    }
    var end = new Span(request.timed().answeredUs(), request.timed().answeredUs());
    return region(request.region()).storeMayHandOver.overlap(end)
        || region(request.home()).storeMayHandOver.overlap(end);
  }

  private boolean mayBeStale(Request request) {
    return region(request.region()).mayBeStale.overlap(request.when())
        || region(request.home()).mayBeStale.overlap(request.when());
  }

  /** A home region that is behind decides nothing for a sender that is ahead of it. */
  private boolean mayMissHome(Request request) {
    return request.forwarded()
        && (region(request.region()).mayBeCutFrom(request.home(), request.when())
            || region(request.home()).mayBeBehind.overlap(request.when()));
  }
}
