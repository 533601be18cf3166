package latchkey.drill.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;
import latchkey.drill.history.SignIn;

/** Which marks and locks bear on a session's sign-in and token. */
final class Credentials {
  /** When, where and to whom a sign-in was issued. */
  record Issued(Span when, int region, int principal) {}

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
          signIns.putIfAbsent(
              call.id(), new Issued(when, cluster.regionOf(call), signIn.principal()));
        }
      }
    }
  }

  Issued signInOf(Session session) {
    return issued(session.signIn());
  }

  private Issued issued(String signIn) {
    var issued = signIns.get(signIn);
    if (issued == null) {
      throw new IllegalArgumentException(
          "the history lacks the sign-in " + signIn + ", which a session used");
    }
    return issued;
  }

  /** The directory issues an engineer's sign-in. A job's comes from a server, which may lag. */
  Revocation ofSignIn(String signIn) {
    var issued = issued(signIn);
    var principal = cluster.run.principals().get(issued.principal());
    var own = marks.onId(Revocation.NONE, Mark.Subject.SIGN_IN, signIn);
    return marks.onOwner(
        cluster.restores.onSignIn(own, signIn, issued.when(), principal.engineer()),
        Mark.Subject.PRINCIPAL,
        principal.name(),
        issued.when(),
        savedUs -> principal.engineer() ? savedUs : cluster.deadlineUs(issued.region(), savedUs));
  }

  /** For a session that has a token. Its login inherits the same. */
  Revocation ofToken(Session session) {
    var mint = session.mints().getLast();
    var own = marks.onId(ofSignIn(session.signIn()), Mark.Subject.TOKEN, mint.id());
    return marks.onOwner(
        own,
        Mark.Subject.DEVICE,
        deviceOf(session),
        Span.of(mint),
        savedUs -> cluster.deadlineUs(cluster.homeOf(session), savedUs));
  }

  /** These marks and the logout of the session's sign-in, for a mint or a redemption. */
  Revocation withLogout(Revocation known, Session session) {
    return marks.withLogouts(known, session.signIn());
  }

  /** The login that a session's token may have opened. */
  Login loginOf(Session session) {
    var logout = withLogout(Revocation.NONE, session);
    var loggingOut =
        new Span(logout.fromUs(), cluster.deadlineUs(cluster.homeOf(session), logout.savedUs()));
    return Login.of(session, ofToken(session), loggingOut);
  }

  /** What a sign-in's marks and age demand of a request that shows it. */
  Duty signInDuty(String signIn, Revocation revocation, Request request) {
    long lifetimeUs = cluster.run.limits().signInLifetimeUs();
    return duty(revocation, request)
        .and(Duty.byAge("sign-in", issued(signIn).when(), lifetimeUs, request.when()));
  }

  /** What a credential's marks demand of a request that uses it. */
  Duty duty(Revocation revocation, Request request) {
    if (cluster.deadlineUs(request, revocation.savedUs()) < request.when().fromUs()) {
      return new Duty.Revoked("the credential is revoked", revocation.savedUs());
    }
    return revocation.mayApply(request.when()) ? new Duty.Either(Cause.MARK) : new Duty.Permit();
  }

  /** What the marks on a request's device mean for something that was issued for it then. */
  Revocation ofDevice(Request request, Span issued) {
    return marks.onOwner(
        Revocation.NONE,
        Mark.Subject.DEVICE,
        deviceOf(request),
        issued,
        savedUs -> cluster.deadlineUs(request, savedUs));
  }

  /** As {@link #duty}, but a mark explains no denial in a region that cannot have heard of it. */
  Duty dutyIfHeard(Revocation revocation, Request request) {
    Duty duty = duty(revocation, request);
    var sinceSubmitted = new Span(revocation.fromUs(), request.when().toUs());
    return duty instanceof Duty.Either
            && cluster.region(request.region()).surelyAlone.contain(sinceSubmitted)
        ? new Duty.Permit()
        : duty;
  }

  /** What the locks on a session's principal and device demand of a mint or a look-up. */
  Duty lockDuty(Session session, Request request) {
    return lockDuty(Mark.Subject.PRINCIPAL, principalOf(session), request)
        .and(deviceLockDuty(request));
  }

  Duty deviceLockDuty(Request request) {
    return lockDuty(Mark.Subject.DEVICE, deviceOf(request), request);
  }

  private Duty lockDuty(Mark.Subject kind, String name, Request request) {
    return marks.lockDuty(
        kind, name, request.when(), savedUs -> cluster.deadlineUs(request, savedUs));
  }

  private String deviceOf(Request request) {
    return cluster.run.devices().get(request.device()).name();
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
