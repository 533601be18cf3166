package latchkey.drill.report;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.drill.check.Answers;
import latchkey.drill.check.Operation;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Entry;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.History;
import latchkey.drill.history.Lateness;
import latchkey.drill.history.Night;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Run;
import latchkey.drill.history.Search;
import latchkey.drill.history.Session;
import latchkey.drill.history.ShutOut;
import latchkey.drill.history.SignIn;
import latchkey.drill.history.Timed;
import latchkey.drill.history.Usage;
import latchkey.drill.workload.Fault;

/** The rates, waits and costs in a history, gathered in one pass. */
final class Measurements {
  final Run run;
  final Map<Operation, Timeline> operations = new EnumMap<>(Operation.class);
  final List<FaultSpan> faults = new ArrayList<>();
  final List<Usage> usage = new ArrayList<>();
  final List<Lateness> lateness = new ArrayList<>();

  /** By the device's region. */
  final List<Timeline> redemptions;

  final Completion sessions;

  long logins;
  long numberedLogins;
  long heldProbes;

  private final List<Gaps> redemptionGaps;
  private final List<Gaps> authorizationGaps;

  Measurements(History history) {
    run = history.run();
    for (var operation : EnumSet.complementOf(EnumSet.of(Operation.PROBE))) {
      operations.put(operation, new Timeline(run));
    }
    sessions = new Completion(run);
    redemptions = run.regions().stream().map(_ -> new Timeline(run)).toList();
    redemptionGaps = run.regions().stream().map(_ -> new Gaps()).toList();
    authorizationGaps = run.regions().stream().map(_ -> new Gaps()).toList();
    history.forEach(this::add);
    faults.sort(Comparator.comparingLong(FaultSpan::beginUs));
  }

  Timeline timeline(Operation operation) {
    return requireNonNull(operations.get(operation));
  }

  /** The longest that any one region answered no redemption, or no authorization. */
  long longestGapMs() {
    return Stream.concat(redemptionGaps.stream(), authorizationGaps.stream())
        .mapToLong(gaps -> gaps.longestMs(run))
        .max()
        .orElse(0);
  }

  private void add(Entry entry) {
    switch (entry) {
      case Session session -> addSession(session);
      case SignIn signIn -> addCalls(Operation.SIGN_IN, signIn.calls());
      case Change change -> addChange(change);
      case FaultSpan fault -> faults.add(fault);
      case Usage used -> usage.add(used);
      case Lateness late -> lateness.add(late);
      case Search _, ShutOut _, Night _, Rotation _ -> {}
    }
  }

  /**
   * A flood is marked like any other fault. Batches that follow each other closely are one flood.
   */
  private void addChange(Change change) {
    addCalls(Operation.of(change), change.calls());
    if (change.origin() != Change.Origin.FLOOD) {
      return;
    }
    int region = run.servers().get(change.calls().getFirst().server()).region();
    long fromUs = change.calls().getFirst().dueUs();
    long toUs = change.calls().getLast().answeredUs();
    for (var other : List.copyOf(faults)) {
      if (other.action() == Fault.Action.MARK_FLOOD
          && other.region() == region
          && other.beginUs() <= toUs + Timeline.SECOND_US
          && fromUs <= other.undoneUs() + Timeline.SECOND_US) {
        faults.remove(other);
        fromUs = Math.min(fromUs, other.beginUs());
        toUs = Math.max(toUs, other.undoneUs());
      }
    }
    faults.add(
        new FaultSpan(
            Fault.Action.MARK_FLOOD, region, -1, false, List.of(), fromUs, fromUs, toUs, toUs));
  }

  private void addSession(Session session) {
    sessions.add(session);
    addCalls(Operation.ofMint(run, session), session.mints());
    int home = run.devices().get(session.device()).region();
    var lastAttempts = new HashMap<Request, Integer>();
    session.exchanges().forEach(it -> lastAttempts.merge(Request.of(it), it.attempt(), Math::max));
    for (var exchange : session.exchanges()) {
      var operation = Operation.of(session, exchange);
      boolean last =
          Answers.decided(exchange)
              || exchange.attempt() == lastAttempts.getOrDefault(Request.of(exchange), 0);
      count(operation, exchange, last);
      if (exchange.kind() == Exchange.Kind.PROBE && exchange.heldUs() >= Clock.MILLISECOND) {
        heldProbes++;
      }
      if (operation == Operation.REDEEM) {
        redemptions.get(home).add(exchange, last);
        redemptionGaps.get(home).add(exchange);
        if (exchange.answer() == Answer.YES) {
          countLogin(session);
        }
      } else if (operation == Operation.AUTHORIZE) {
        authorizationGaps.get(home).add(exchange);
      }
    }
  }

  private void countLogin(Session session) {
    logins++;
    String plain = run.principals().get(session.principal()).name();
    numberedLogins += session.user().isEmpty() || session.user().equals(plain) ? 0 : 1;
  }

  private void addCalls(Operation operation, List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      count(operation, calls.get(i), i == calls.size() - 1);
    }
  }

  private void count(Operation operation, Timed attempt, boolean last) {
    var timeline = operations.get(operation);
    if (timeline != null) {
      timeline.add(attempt, last);
    }
  }

  /** What the attempts at one request of a session have in common. */
  private record Request(Exchange.Kind kind, long dueUs) {
    static Request of(Exchange exchange) {
      return new Request(exchange.kind(), exchange.dueUs());
    }
  }
}
