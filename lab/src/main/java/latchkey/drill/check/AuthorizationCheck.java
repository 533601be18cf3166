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

  private record Grant(String role, String platform) {}

  private final Cluster cluster;
  private final Credentials credentials;
  private final Judge judge;
  private final Map<Grant, BitSet> permittedByGrant = new HashMap<>();

  AuthorizationCheck(Cluster cluster, Credentials credentials, Judge judge) {
    this.cluster = cluster;
    this.credentials = credentials;
    this.judge = judge;
  }

  /**
   * Returns the requests whose answers depended on the session's revoked login and nothing else.
   */
  List<Request> check(Session session, Shell shell) {
    String role = cluster.run.principals().get(session.principal()).role();
    String platform = cluster.run.devices().get(session.device()).platform();
    var permitted = permittedByGrant.computeIfAbsent(new Grant(role, platform), this::permittedBy);
    boolean linux = platform.equals("linux");
    var telling = new ArrayList<Request>();
    boolean good = false;
    boolean ended = false;
    for (var exchange : session.exchanges()) {
      if (Need.of(exchange) != Need.LINE) {
        continue;
      }
      var kind = exchange.kind();
      var request =
          cluster.request(
              session, Operation.of(session, exchange), Need.LINE, exchange, Span.of(exchange));
      if (kind == Exchange.Kind.LOOK_UP || (linux && kind == Exchange.Kind.EXEC)) {
        var duty = credentials.lockDuty(session, request).and(shell.lookUpDuty(request));
        judge.weigh(request, duty, Revocation.NONE);
      } else if (kind != Exchange.Kind.EXEC && !permitted.get(exchange.detail())) {
        judge.weigh(request, BY_RULE, Revocation.NONE);
      } else {
        judge.weigh(request, byLine(request, shell), shell.login().revocation());
        if (kind != Exchange.Kind.EXEC && tellsOfMark(request, shell)) {
          telling.add(request);
        }
        if (isOfAGoodShell(request, shell)) {
          good = true;
          ended |=
              request.answer() == Answer.NO
                  && !exchange.isUnsure()
                  && shell.mayBeBarredByOther(request.when());
        }
      }
    }
    if (good && !session.probing()) {
      String kind = session.ignoredName() ? platform + "_standing" : platform;
      judge.findings().countGoodShell(session.stoodIn() ? "stand_in" : kind, ended);
    }
    return telling;
  }

  private boolean isOfAGoodShell(Request request, Shell shell) {
    return shell.kind() != Line.Kind.UNASKED
        && shell.speaksForItsLogin(request.when())
        && !shell.login().revocation().mayApply(request.when())
        && shell.login().byAge(cluster.run, request.when()) instanceof Duty.Permit;
  }

  private Duty byLine(Request request, Shell shell) {
    var login = shell.login();
    var marked = credentials.duty(login.revocation(), request);
    var barred = shell.barDuty(request);
    if (!shell.speaksForItsLogin(request.when())) {
      // No shell of this session is there to stop, so the request stands for the line's others.
      return barred.and(
          shell.mayHaveLiveLogin(request) ? new Duty.Either(Cause.NO_LOGIN) : marked.and(NO_LOGIN));
    }
    var aged = login.byAge(cluster.run, request.when());
    boolean loggedOut = login.loggingOut().toUs() < request.when().fromUs();
    if (marked instanceof Duty.Revoked) {
      if (aged instanceof Duty.Deny && !loggedOut) {
        judge.findings().countRevokedAndExpired();
      }
      return shell.kind() == Line.Kind.UNASKED && shell.mayHaveLiveLogin(request)
          ? new Duty.Either(Cause.MARK)
          : marked;
    }
    boolean mayBorrow = aged instanceof Duty.Deny && shell.mayHaveLiveLogin(request);
    var unmarked = mayBorrow ? new Duty.Either(Cause.EXPIRY) : aged;
    if (shell.mayBeForgotten(request.when())) {
      unmarked = unmarked.and(new Duty.Either(Cause.NO_LOGIN));
    }
    boolean hidesBehindMark =
        request.answer() == Answer.NO
            && marked instanceof Duty.Either
            && !(barred instanceof Duty.Revoked)
            && !shell.mayBeBarredByOther(request.when())
            && !markExplains(request, login.revocation());
    return hidesBehindMark ? unmarked : marked.and(barred).and(unmarked);
  }

  /** Whether this denial can be the work of a mark that had been submitted by then. */
  private boolean markExplains(Request denial, Revocation revocation) {
    var sinceSubmitted = new Span(revocation.fromUs(), denial.when().toUs());
    return !denial.timed().isUnsure()
        && !cluster.region(denial.region()).surelyAlone.contain(sinceSubmitted);
  }

  private boolean tellsOfMark(Request request, Shell shell) {
    var when = request.when();
    var login = shell.login();
    if (!login.revocation().mayApply(when)
        || request.forwarded()
        || !shell.speaksForItsLogin(when)
        || !(login.byAge(cluster.run, when) instanceof Duty.Permit)) {
      return false;
    }
    return request.answer() == Answer.YES
        || (request.answer() == Answer.NO
            && markExplains(request, login.revocation())
            && cluster.explainDenial(request) == null
            && !shell.mayBeBarredByOther(when));
  }

  private BitSet permittedBy(Grant grant) {
    var commands = cluster.run.commands();
    var permitted = new BitSet();
    for (int i = 0; i < commands.size(); i++) {
      permitted.set(i, LabRoles.permits(grant.role, grant.platform, commands.get(i)));
    }
    return permitted;
  }
}
