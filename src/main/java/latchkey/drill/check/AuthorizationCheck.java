package latchkey.drill.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Session;

/** Checks a session's exec and command authorizations. */
final class AuthorizationCheck {
  private static final Duty BY_RULE =
      new Duty.Deny(Cause.RULE, null, "the role does not permit the command");
  private static final Duty NO_LOGIN =
      new Duty.Deny(Cause.NO_LOGIN, null, "the line has no live login");

  private final Cluster cluster;
  private final Credentials credentials;
  private final Judge judge;
  private final Map<String, BitSet> permittedByRole = new HashMap<>();

  AuthorizationCheck(Cluster cluster, Credentials credentials, Judge judge) {
    this.cluster = cluster;
    this.credentials = credentials;
    this.judge = judge;
  }

  /**
   * Returns the requests whose answers depended on the session's revoked login and nothing else.
   */
  List<Request> check(Session session, Login login, Line line) {
    var permitted =
        permittedByRole.computeIfAbsent(
            cluster.run.principals().get(session.principal()).role(), this::permittedBy);
    boolean linux = cluster.run.devices().get(session.device()).platform().equals("linux");
    var telling = new ArrayList<Request>();
    for (var exchange : session.exchanges()) {
      if (Need.of(exchange) != Need.LINE) {
        continue;
      }
      var kind = exchange.kind();
      var request =
          cluster.request(
              session, Operation.of(session, exchange), Need.LINE, exchange, Span.of(exchange));
      if (kind == Exchange.Kind.LOOK_UP || (linux && kind == Exchange.Kind.EXEC)) {
        judge.weigh(request, credentials.lockDuty(session, request), Revocation.NONE);
      } else if (kind != Exchange.Kind.EXEC && !permitted.get(exchange.detail())) {
        judge.weigh(request, BY_RULE, Revocation.NONE);
      } else {
        judge.weigh(request, byLine(request, login, line), login.revocation());
        if (kind != Exchange.Kind.EXEC && tellsOfMark(request, login, line)) {
          telling.add(request);
        }
      }
    }
    return telling;
  }

  private Duty byLine(Request request, Login login, Line line) {
    var own = credentials.duty(login.revocation(), request).and(byStanding(login, request.when()));
    var bar = line.barDuty(request, cluster);
    if (own instanceof Duty.Permit || own instanceof Duty.Either || bar instanceof Duty.Revoked) {
      return own.and(bar);
    }
    if (line.mayHaveOtherLogin(login, request, cluster)) {
      return new Duty.Either(own instanceof Duty.Deny deny ? deny.cause() : Cause.MARK);
    }
    return own;
  }

  private Duty byStanding(Login login, Span when) {
    if (login.surelyOpen().contains(when)) {
      return login.byAge(cluster.run, when);
    }
    return login.mayBeOpen().extendedBy(Times.LINE_CACHE).overlaps(when)
        ? new Duty.Either(Cause.NO_LOGIN)
        : NO_LOGIN;
  }

  private boolean tellsOfMark(Request request, Login login, Line line) {
    var when = request.when();
    if (!login.revocation().mayApply(when)
        || request.forwarded()
        || !(byStanding(login, when) instanceof Duty.Permit)) {
      return false;
    }
    return request.answer() == Answer.YES
        || (request.answer() == Answer.NO
            && cluster.explainDenial(request) == null
            && !line.mayBeBarredByOther(login, when));
  }

  private BitSet permittedBy(String role) {
    var commands = cluster.run.commands();
    var permitted = new BitSet();
    for (int i = 0; i < commands.size(); i++) {
      permitted.set(i, LabRoles.permits(role, commands.get(i)));
    }
    return permitted;
  }
}
