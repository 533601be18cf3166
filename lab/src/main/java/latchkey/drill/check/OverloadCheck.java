package latchkey.drill.check;

import java.util.List;
import java.util.function.BiPredicate;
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

  /** Whether this is new work that a region with a cold server turned away. */
  boolean isRefusalWhileCold(Request request) {
    return isRefusal(request) && inEitherRegion(request, this::hasColdServer);
  }

  /** Whether this is new work that a region with no CPU to spare turned away. */
  boolean isRefusalWhileFull(Request request) {
    return isRefusal(request) && inEitherRegion(request, this::isFull);
  }

  /** A lack of CPU is no reason to answer {@code throttled}, or to refuse a change. */
  private static boolean isRefusal(Request request) {
    return request.timed() instanceof Call call
        && !(request.owner() instanceof Change)
        && (call.answer() == Answer.UNREACHED
            || (call.answer() == Answer.UNAVAILABLE && call.reason().equals("overloaded")));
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
    return inEitherRegion(request, this::hasColdServer) || inEitherRegion(request, this::isFull);
  }

  private static boolean inEitherRegion(Request request, BiPredicate<Integer, Span> holds) {
    return holds.test(request.region(), request.when())
        || (request.forwarded() && holds.test(request.home(), request.when()));
  }

  /** A server that has just started is an overloaded one, and its region feels that. */
  private boolean hasColdServer(int region, Span when) {
    for (int server : serversByRegion.get(region)) {
      if (cluster.servers.mayBeCold(server, when)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFull(int region, Span when) {
    return full.get(region).overlap(when);
  }

  private Spans fullIn(int region) {
    return Spans.union(
        cluster.faults.all().stream()
            .filter(fault -> fault.action() == Fault.Action.OVERLOAD && fault.region() == region)
            .map(fault -> new Span(fault.beginUs(), fault.undoneUs() + Times.TO_RECOVER)));
  }
}
