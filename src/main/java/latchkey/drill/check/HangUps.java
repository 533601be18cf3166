package latchkey.drill.check;

import java.util.HashMap;
import java.util.Map;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Session;
import latchkey.drill.history.Timed;

/**
 * The records on which a new server hung up, to send their devices on to the next one. It may do
 * that once to each device that has no fallback.
 */
final class HangUps {
  private record Chance(int server, long launchedUs, int device) {}

  private final Faults faults;
  private final Servers servers;
  private final Map<Chance, Long> firstUs = new HashMap<>();

  HangUps(Faults faults, Servers servers) {
    this.faults = faults;
    this.servers = servers;
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    for (Exchange exchange : session.exchanges()) {
      if (isHangUp(session, Need.of(exchange), exchange)) {
        firstUs.merge(chance(session, exchange), exchange.sentUs(), Math::min);
      }
    }
  }

  boolean explain(Request request) {
    Timed timed = request.timed();
    if (!(request.owner() instanceof Session session)
        || !isHangUp(session, request.need(), timed)) {
      return false;
    }
    Chance chance = chance(session, timed);
    return timed.sentUs() < chance.launchedUs() + Times.SERVER_START + Times.TO_SPREAD
        && timed.sentUs() == firstUs.getOrDefault(chance, Times.NEVER);
  }

  private boolean isHangUp(Session session, Need need, Timed timed) {
    return timed.answer() == Answer.BROKEN
        && need == Need.AUDIT
        && !timed.reason().equals(Exchange.KEPT_CONNECTION)
        && faults.run().devices().get(session.device()).noFallback();
  }

  private Chance chance(Session session, Timed timed) {
    return new Chance(
        timed.server(), servers.launchedUs(timed.server(), timed.sentUs()), session.device());
  }
}
