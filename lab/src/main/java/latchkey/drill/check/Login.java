package latchkey.drill.check;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/**
 * What a session shows of the login that its token may have opened. Each time is {@link
 * Times#NEVER} if it did not come.
 *
 * @param namedUs the earliest at which the cluster can have chosen the name that the device sent
 * @param mayOpenUs the send of the first redemption request that may have won the token
 * @param openedUs the first yes to a redemption
 * @param loggingOut from the submission of its job's logout until that must have expired it
 */
record Login(
    long namedUs,
    long mayOpenUs,
    long openedUs,
    long stopSentUs,
    Revocation revocation,
    Span loggingOut) {

  static Login of(Session session, Revocation revocation, Span loggingOut) {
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
    var stops = Copies.of(session, Exchange.Kind.STOP_RECORD);
    return new Login(
        session.ignoredName() ? Long.MIN_VALUE : session.mints().getLast().sentUs(),
        mayOpenUs,
        openedUs,
        stops.firstSentUs(),
        revocation,
        loggingOut);
  }

  Duty byAge(Run run, Span when) {
    if (loggingOut.toUs() < when.fromUs()) {
      return new Duty.Deny(Cause.EXPIRY, Check.P6, "its job has logged out");
    }
    var aged =
        Duty.byAge("login", new Span(mayOpenUs, openedUs), run.limits().loginLifetimeUs(), when);
    return loggingOut.overlaps(when) ? aged.and(new Duty.Either(Cause.EXPIRY)) : aged;
  }

  static Stream<String> describeNearest(List<Login> logins, Line.Kind kind, Span when) {
    return logins.stream()
        .sorted(Comparator.comparingLong(login -> Math.abs(login.mayOpenUs() - when.fromUs())))
        .limit(6)
        .map(login -> kind + " line: " + login);
  }

  @Override
  public String toString() {
    return "login that may be open "
        + new Span(mayOpenUs, stopSentUs)
        + (revocation.fromUs() == Times.NEVER ? "" : ", marked " + Times.text(revocation.fromUs()));
  }
}
