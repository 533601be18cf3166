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
 * @param countedUs by when the store had counted its shell, exactly once
 * @param endedUs by when the store had evidence that its shell was gone
 * @param loggingOut from the submission of its job's logout until that must have expired it
 */
record Login(
    long namedUs,
    long mayOpenUs,
    long openedUs,
    long countedUs,
    long stopSentUs,
    long endedUs,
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
    long countedUs = countedUs(session);
    return new Login(
        session.ignoredName() ? Long.MIN_VALUE : session.mints().getLast().sentUs(),
        mayOpenUs,
        openedUs,
        countedUs,
        stops.firstSentUs(),
        Math.max(countedUs, stops.firstAnswerUs(Answer.YES)),
        revocation,
        loggingOut);
  }

  /** A stop counts only beside its start, and an exec that was sent again may count twice. */
  private static long countedUs(Session session) {
    long execs =
        Copies.of(session, Exchange.Kind.EXEC).all().stream()
            .filter(Answers::mayHaveArrived)
            .mapToLong(exec -> Answers.decided(exec) ? 1 : 2)
            .sum();
    return execs > 1
        ? Times.NEVER
        : Copies.of(session, Exchange.Kind.START_RECORD).firstAnswerUs(Answer.YES);
  }

  /** This login, on a port that another has taken over by this time. */
  Login replacedBy(long us) {
    return new Login(
        namedUs,
        mayOpenUs,
        openedUs,
        Math.min(countedUs, us),
        stopSentUs,
        Math.min(endedUs, us),
        revocation,
        loggingOut);
  }

  /** While the store may count a shell of it. */
  Span mayBeOpen() {
    return new Span(mayOpenUs, endedUs);
  }

  /** While the device has its shell open, as far as any server can know. */
  Span surelyOpen() {
    return new Span(openedUs, stopSentUs);
  }

  Duty byAge(Run run, Span when) {
    if (loggingOut.toUs() < when.fromUs()) {
      return new Duty.Deny(Cause.EXPIRY, Check.P6, "its job has logged out");
    }
    var aged =
        Duty.byAge("login", new Span(mayOpenUs, openedUs), run.limits().loginLifetimeUs(), when);
    return loggingOut.overlaps(when) ? aged.and(new Duty.Either(Cause.EXPIRY)) : aged;
  }

  /** From when its shell may be open with no live login to account for it. */
  long mayOutliveUs(Run run) {
    if (openedUs != Times.NEVER && countedUs == Times.NEVER) {
      return mayOpenUs;
    }
    long expiryUs = mayOpenUs + run.limits().loginLifetimeUs() - Times.CLOCK_SLACK;
    return endedUs < expiryUs ? Times.NEVER : expiryUs;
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
        + mayBeOpen()
        + (revocation.fromUs() == Times.NEVER ? "" : ", marked " + Times.text(revocation.fromUs()));
  }
}
