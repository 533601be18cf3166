package latchkey.drill.check;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Session;
import latchkey.drill.history.Timed;

/**
 * The records on which a new server hung up, to send their devices on to the next one. It may do
 * that once to each device that has no fallback, while it is busy.
 */
final class HangUps {
  private record Chance(int server, long launchedUs, int device) {}

  private record Second(int server, long number) {}

  /** A server is busy from 500 permits a second, which its witness measures over 200 ms. */
  static final int LEAST_PERMITS = 100;

  private static final int BUSY_WITHIN_S = 3;

  private final Map<Second, Integer> permits = new HashMap<>();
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
      } else if (exchange.answer() == Answer.YES && Need.of(exchange) == Need.LINE) {
        permits.merge(secondOf(exchange, 0), 1, Integer::sum);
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
        && timed.sentUs() == firstUs.getOrDefault(chance, Times.NEVER)
        && IntStream.rangeClosed(0, BUSY_WITHIN_S)
                .map(ago -> permits.getOrDefault(secondOf(timed, ago), 0))
                .sum()
            >= LEAST_PERMITS;
  }

  private static Second secondOf(Timed timed, int ago) {
    return new Second(timed.server(), timed.answeredUs() / Times.SECOND - ago);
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
