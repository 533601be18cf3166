package latchkey.drill.check;

import latchkey.drill.history.Session;

/** Checks one session from its mint to its last record. */
final class SessionCheck {
  private final Cluster cluster;
  private final Credentials credentials;
  private final Judge judge;
  private final RedemptionCheck redemptions;
  private final AuthorizationCheck authorizations;
  final Enforcement enforcement;
  final TimeToDeny timeToDeny;

  SessionCheck(Cluster cluster, Credentials credentials, Judge judge) {
    this.cluster = cluster;
    this.credentials = credentials;
    this.judge = judge;
    redemptions = new RedemptionCheck(cluster, credentials, judge);
    authorizations = new AuthorizationCheck(cluster, credentials, judge);
    enforcement = new Enforcement(cluster, judge);
    timeToDeny = new TimeToDeny(cluster);
  }

  void check(Session session, NamedLines lines) {
    checkMints(session);
    if (session.exchanges().isEmpty()) {
      return;
    }
    var login = credentials.loginOf(session);
    var shell = lines.shellOf(session, login);
    redemptions.check(session, login, shell);
    var telling = authorizations.check(session, shell);
    if (!telling.isEmpty()) {
      enforcement.check(login.revocation(), telling);
      timeToDeny.learn(login.revocation(), telling);
    }
    for (var exchange : session.exchanges()) {
      if (Need.of(exchange).isRecord()) {
        judge.weigh(
            cluster.request(
                session, Operation.of(session, exchange), Need.AUDIT, exchange, Span.of(exchange)),
            new Duty.Permit(),
            Revocation.NONE);
      }
    }
  }

  private void checkMints(Session session) {
    var revocation = credentials.withLogout(credentials.ofSignIn(session.signIn()), session);
    for (int at = 0; at < session.mints().size(); at++) {
      var request = cluster.mint(session, at);
      var duty =
          credentials
              .signInDuty(session.signIn(), revocation, request)
              .and(credentials.lockDuty(session, request));
      judge.weigh(request, duty, revocation);
    }
  }
}
