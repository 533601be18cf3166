package latchkey.drill.check;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Session;

/** The copies of one request, which the store must decide once. */
record Copies(List<Exchange> all) {

  /** Each distinct request that showed this session's token. */
  static List<Copies> of(Session session) {
    var requests = new ArrayList<Copies>(2);
    for (var exchange : session.exchanges()) {
      if (Need.of(exchange) == Need.RECEIPT) {
        requestOf(exchange, requests).all.add(exchange);
      }
    }
    return requests;
  }

  /** The tries of a request that a session makes only once. */
  static Copies of(Session session, Exchange.Kind kind) {
    var copies = new ArrayList<Exchange>(1);
    for (var exchange : session.exchanges()) {
      if (exchange.kind() == kind) {
        copies.add(exchange);
      }
    }
    return new Copies(copies);
  }

  private static Copies requestOf(Exchange exchange, List<Copies> requests) {
    for (var request : requests) {
      if (request.all.getFirst().detail() == exchange.detail()) {
        return request;
      }
    }
    requests.add(new Copies(new ArrayList<>(2)));
    return requests.getLast();
  }

  /** The send of the first copy that may have arrived. */
  long firstSentUs() {
    long us = Times.NEVER;
    for (var copy : all) {
      if (Answers.mayHaveArrived(copy)) {
        us = Math.min(us, copy.sentUs());
      }
    }
    return us;
  }

  long firstAnswerUs(Answer answer) {
    long us = Times.NEVER;
    for (var copy : all) {
      if (copy.answer() == answer) {
        us = Math.min(us, copy.answeredUs());
      }
    }
    return us;
  }

  boolean got(Answer answer) {
    return firstAnswerUs(answer) != Times.NEVER;
  }

  /** Accepted, or never decided as far as the device knows. */
  boolean mayHaveLoggedIn() {
    return got(Answer.YES) || (!got(Answer.NO) && firstSentUs() != Times.NEVER);
  }
}
