package latchkey.drill.check;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Search;
import latchkey.drill.history.Session;
import latchkey.drill.history.SignIn;
import latchkey.drill.history.Timed;
import latchkey.drill.history.Trace;

/** Checks that a search of the audit log found all that was acknowledged: P13. */
final class AuditCheck {
  private final Cluster cluster;
  private final Findings findings;
  private final int stride;
  private final long setUpUs;

  /** The records that no acknowledgement has been matched with yet. */
  private final Map<Trace, Integer> unclaimed = new HashMap<>();

  /** The regions that a fault kept from answering, and whose records may therefore be missing. */
  private final Set<String> outOfReach;

  AuditCheck(Cluster cluster, Findings findings, Search search) {
    this.cluster = cluster;
    this.findings = findings;
    stride = search.stride();
    setUpUs = search.setUpUs();
    search.found().forEach(found -> unclaimed.put(found.trace(), found.records()));
    boolean faultRemains =
        cluster.faults.all().stream().anyMatch(fault -> fault.undoneUs() == Times.NEVER);
    outOfReach = search.unanswered().stream().filter(_ -> faultRemains).collect(Collectors.toSet());
  }

  void check(Session session) {
    if (session.device() % stride != 0) {
      return;
    }
    var mint = session.mints().getLast();
    expect(new Trace(Trace.Kind.MINT, mint.id()), mint);
    session.exchanges().stream()
        .filter(exchange -> Need.of(exchange) == Need.RECEIPT && exchange.answer() == Answer.YES)
        .findFirst()
        .ifPresent(login -> expect(new Trace(Trace.Kind.REDEEM, mint.id()), login));
    for (var exchange : session.exchanges()) {
      if (Need.of(exchange).isRecord()) {
        expect(traceOf(session, exchange), exchange);
      }
    }
  }

  void check(SignIn signIn) {
    var call = signIn.calls().getLast();
    expect(new Trace(Trace.Kind.SIGN_IN, call.id()), call);
  }

  void check(Change change) {
    var call = change.calls().getLast();
    var index = Long.toString(call.index());
    expect(new Trace(Trace.Kind.CHANGE, index), call);
    change.marks().forEach(_ -> expect(new Trace(Trace.Kind.MARK, index), call));
  }

  private Trace traceOf(Session session, Exchange record) {
    var run = cluster.run;
    return Trace.account(
        switch (record.kind()) {
          case START_RECORD -> "start";
          case STOP_RECORD -> "stop";
          default -> "command";
        },
        run.principals().get(session.principal()).name(),
        run.devices().get(session.device()).name(),
        run.servers().get(record.server()).id());
  }

  private void expect(Trace trace, Timed request) {
    if (request.answer() != Answer.YES
        || request.dueUs() < -setUpUs
        || outOfReach.contains(cluster.run.regions().get(cluster.regionOf(request)))) {
      return;
    }
    findings.test(
        Check.P13,
        unclaimed.merge(trace, -1, Integer::sum) >= 0,
        () ->
            new Example(
                "the audit log lacks a record of kind "
                    + trace.kind().name().toLowerCase(Locale.ROOT),
                () ->
                    List.of(
                        "record: " + trace.subject(),
                        "acknowledged "
                            + Span.of(request)
                            + " by "
                            + cluster.run.servers().get(request.server()).id(),
                        "faults: " + cluster.faults.near(Span.of(request)))));
  }
}
