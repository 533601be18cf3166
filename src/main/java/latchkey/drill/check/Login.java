package latchkey.drill.check;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/**
 * What a session shows of the login that its token may have opened. Each time is {@link
 * Times#NEVER} if it did not come.
 *
 * @param mayOpenUs the send of the first redemption request that may have won the token
 * @param openedUs the first yes to a redemption
 */
record Login(
    long mintedUs,
    long mayOpenUs,
    long openedUs,
    long stopSentUs,
    long stopAcknowledgedUs,
    Revocation revocation) {

  static Login of(Session session, Revocation revocation) {
    long mayOpenUs = Times.NEVER;
    long openedUs = Times.NEVER;
    var requests = Copies.of(session);
    long spentUs =
        requests.stream()
            .mapToLong(copies -> copies.firstAnswerUs(Answer.NO))
            .reduce(Times.NEVER, Math::min);
    for (var copies : requests) {
      if (copies.got(Answer.YES) || (copies.mayHaveLoggedIn() && copies.firstSentUs() <= spentUs)) {
        mayOpenUs = Math.min(mayOpenUs, copies.firstSentUs());
        openedUs = Math.min(openedUs, copies.firstAnswerUs(Answer.YES));
      }
    }
    long stopSentUs = Times.NEVER;
    long stopAcknowledgedUs = Times.NEVER;
    for (var exchange : session.exchanges()) {
      if (exchange.kind() == Exchange.Kind.STOP_RECORD && Answers.mayHaveArrived(exchange)) {
        stopSentUs = Math.min(stopSentUs, exchange.sentUs());
        if (exchange.answer() == Answer.YES) {
          stopAcknowledgedUs = Math.min(stopAcknowledgedUs, exchange.answeredUs());
        }
      }
    }
    return new Login(
        session.mints().getLast().sentUs(),
        mayOpenUs,
        openedUs,
        stopSentUs,
        stopAcknowledgedUs,
        revocation);
  }

  /** While the store may count it among its line's logins. */
  Span mayBeOpen() {
    return new Span(mayOpenUs, stopAcknowledgedUs);
  }

  Span surelyOpen() {
    return new Span(openedUs, stopSentUs);
  }

  Duty byAge(Run run, Span when) {
    return Duty.byAge("login", new Span(mayOpenUs, openedUs), run.limits().loginLifetimeUs(), when);
  }

  @Override
  public String toString() {
    return "login that may be open "
        + mayBeOpen()
        + (revocation.fromUs() == Times.NEVER ? "" : ", marked " + Times.text(revocation.fromUs()));
  }
}
