package latchkey.drill.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Session;
import latchkey.drill.history.Timed;
import latchkey.drill.workload.Fault;

/**
 * The connections that outlived a server's power. Nobody closed them, so a device learns of the
 * loss only from the reset that its next request gets, however much later that is.
 */
final class PowerLosses {
  /** One loss at one server, by device. */
  private record Loss(FaultSpan fault, BitSet cameBefore, Map<Integer, Long> firstResetUs) {
    void learn(int device, Exchange exchange) {
      if (exchange.sentUs() <= fault.appliedUs()) {
        cameBefore.set(device);
      }
      if (isReset(exchange)) {
        firstResetUs.merge(device, exchange.answeredUs(), Math::min);
      }
    }

    /** One reset ends every exchange that is in flight, and none that is sent after it. */
    boolean explains(int device, Timed exchange) {
      return isReset(exchange)
          && cameBefore.get(device)
          && exchange.sentUs() < firstResetUs.getOrDefault(device, Long.MIN_VALUE);
    }

    private boolean isReset(Timed exchange) {
      return exchange.answer() == Answer.BROKEN
          && exchange.reason().equals(Exchange.KEPT_CONNECTION)
          && exchange.answeredUs() >= fault.beginUs();
    }
  }

  private final List<List<Loss>> byServer;

  PowerLosses(Faults faults) {
    byServer =
        faults.run().servers().stream()
            .map(
                server ->
                    faults.all().stream()
                        .filter(fault -> fault.action() == Fault.Action.POWER_LOSS)
                        .filter(fault -> fault.processes().contains(server.id()))
                        .map(fault -> new Loss(fault, new BitSet(), new HashMap<>()))
                        .toList())
            .toList();
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    for (var exchange : session.exchanges()) {
      for (var loss : byServer.get(exchange.server())) {
        loss.learn(session.device(), exchange);
      }
    }
  }

  /** Whether this request met the one reset that a power loss owes its device. */
  boolean explain(Request request) {
    return request.owner() instanceof Session session
        && byServer.get(request.timed().server()).stream()
            .anyMatch(loss -> loss.explains(session.device(), request.timed()));
  }
}
