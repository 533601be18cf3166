package latchkey.drill.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;
import latchkey.drill.history.SignIn;

/** Which marks and locks bear on a session's sign-in and token. */
final class Credentials {
  /** When and where a sign-in was issued. */
  record Issued(Span when, int region) {}

  private final Cluster cluster;
  private final Marks marks;
  private final Map<String, Issued> signIns = new HashMap<>();

  Credentials(Cluster cluster, Marks marks, List<SignIn> entries) {
    this.cluster = cluster;
    this.marks = marks;
    for (var signIn : entries) {
      for (var call : signIn.calls()) {
        if (call.answer() == Answer.YES) {
          var when = new Span(signIn.calls().getFirst().sentUs(), call.answeredUs());
          signIns.putIfAbsent(call.id(), new Issued(when, cluster.regionOf(call)));
        }
      }
    }
  }

  Issued signInOf(Session session) {
    var issued = signIns.get(session.signIn());
    if (issued == null) {
      throw new IllegalArgumentException(
          "the history lacks the sign-in " + session.signIn() + ", which a session used");
    }
    return issued;
  }

  /** The directory issues an engineer's sign-in. A job's comes from a server, which may lag. */
  Revocation ofSignIn(Session session) {
    var principal = cluster.run.principals().get(session.principal());
    var issued = signInOf(session);
    var own = marks.onId(Revocation.NONE, Mark.Subject.SIGN_IN, session.signIn());
    return marks.onOwner(
        own,
        Mark.Subject.PRINCIPAL,
        principal.name(),
        issued.when(),
        savedUs -> principal.engineer() ? savedUs : cluster.deadlineUs(issued.region(), savedUs));
  }

  /** For a session that has a token. Its login inherits the same. */
  Revocation ofToken(Session session) {
    var mint = session.mints().getLast();
    var own = marks.onId(ofSignIn(session), Mark.Subject.TOKEN, mint.id());
    return marks.onOwner(
        own,
        Mark.Subject.DEVICE,
        deviceOf(session),
        Span.of(mint),
        savedUs -> cluster.deadlineUs(cluster.homeOf(session), savedUs));
  }

  /** What a credential's marks demand of a request that uses it. */
  Duty duty(Revocation revocation, Request request) {
    if (cluster.deadlineUs(request, revocation.savedUs()) < request.when().fromUs()) {
      return new Duty.Revoked("the credential is revoked", revocation.savedUs());
    }
    return revocation.mayApply(request.when()) ? new Duty.Either(Cause.MARK) : new Duty.Permit();
  }

  /** What the locks on a session's principal and device demand of a mint or a look-up. */
  Duty lockDuty(Session session, Request request) {
    LongUnaryOperator inForceUs = savedUs -> cluster.deadlineUs(request, savedUs);
    return marks
        .lockDuty(Mark.Subject.PRINCIPAL, principalOf(session), request.when(), inForceUs)
        .and(marks.lockDuty(Mark.Subject.DEVICE, deviceOf(session), request.when(), inForceUs));
  }

  Stream<String> describeMarks(Session session) {
    return Stream.of(
            marks.describe(Mark.Subject.PRINCIPAL, principalOf(session)),
            marks.describe(Mark.Subject.DEVICE, deviceOf(session)),
            marks.describe(Mark.Subject.SIGN_IN, session.signIn()),
            session.mints().stream().flatMap(mint -> marks.describe(Mark.Subject.TOKEN, mint.id())))
        .flatMap(lines -> lines);
  }

  private String principalOf(Session session) {
    return cluster.run.principals().get(session.principal()).name();
  }

  private String deviceOf(Session session) {
    return cluster.run.devices().get(session.device()).name();
  }
}
