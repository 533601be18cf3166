package latchkey.drill.check;

import java.util.List;
import java.util.stream.IntStream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.workload.Fault;

/** P14: when a region is overloaded, what it may refuse then, and what it still owes. */
final class OverloadCheck {
  private final Cluster cluster;

  /** By region, when its CPUs were full or had just been. */
  private final List<Spans> full;

  private final List<int[]> serversByRegion;

  OverloadCheck(Cluster cluster) {
    this.cluster = cluster;
    var servers = cluster.run.servers();
    int regions = cluster.run.regions().size();
    full = IntStream.range(0, regions).mapToObj(this::fullIn).toList();
    serversByRegion =
        IntStream.range(0, regions)
            .mapToObj(
                region ->
                    IntStream.range(0, servers.size())
                        .filter(server -> servers.get(server).region() == region)
                        .toArray())
            .toList();
  }

  /**
   * Whether this is a mint or a sign-in that an overloaded region refused, or took no connection
   * for. A lack of CPU is no reason to answer {@code throttled}.
   */
  boolean excusesRefusal(Request request) {
    return request.timed() instanceof Call call
        && !(request.owner() instanceof Change)
        && (call.answer() == Answer.UNREACHED
            || (call.answer() == Answer.UNAVAILABLE && call.reason().equals("overloaded")))
        && isUnderOverload(request);
  }

  /** Only full CPUs excuse a refusal that comes late. A cold server must refuse in time. */
  boolean excusesDelay(Request request) {
    return excusesRefusal(request)
        && (request.timed().tookUs() <= Times.HOLD_UP
            || full.get(request.region()).overlap(request.when())
            || full.get(request.home()).overlap(request.when()));
  }

  /** Whether this good request is a command that had to be permitted in time despite overload. */
  boolean isCase(Request request) {
    if (request.need() != Need.LINE
        || !isUnderOverload(request)
        || !cluster.servers.surelyRuns(request.timed().server(), request.when())) {
      return false;
    }
    return switch (request.answer()) {
      case NOT_SENT -> false;
      case UNREACHED, BROKEN -> !cluster.explainsSilence(request);
      case NO -> cluster.explainDenial(request) == null;
      case UNAVAILABLE -> !cluster.hasNoFallback(request) || cluster.explainDenial(request) == null;
      case YES, TIMEOUT, UNKNOWN, MALFORMED -> true;
    };
  }

  private boolean isUnderOverload(Request request) {
    return isOverloaded(request.region(), request.when())
        || (request.forwarded() && isOverloaded(request.home(), request.when()));
  }

  /** A server that has just started is an overloaded one, and its region feels that. */
  private boolean isOverloaded(int region, Span when) {
    for (int server : serversByRegion.get(region)) {
      if (cluster.servers.mayBeCold(server, when)) {
        return true;
      }
    }
    return full.get(region).overlap(when);
  }

  private Spans fullIn(int region) {
    return Spans.union(
        cluster.faults.all().stream()
            .filter(fault -> fault.action() == Fault.Action.OVERLOAD && fault.region() == region)
            .map(fault -> new Span(fault.beginUs(), fault.undoneUs() + Times.TO_RECOVER)));
  }
}
