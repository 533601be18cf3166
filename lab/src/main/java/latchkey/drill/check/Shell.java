package latchkey.drill.check;

/**
 * One session's login in its place on a line. No accounting record ends it, since its connection
 * may stay.
 *
 * @param retirement the marks on other credentials that may retire its name, or surely do
 * @param ending those among them that also end a shell which is open already
 * @param nameInDoubt whether its token may be refused under its name with no mark at all
 * @param keptUntilUs until when the store must remember its login
 */
record Shell(
    Cluster cluster,
    Login login,
    NamedLine line,
    Revocation retirement,
    Revocation ending,
    boolean nameInDoubt,
    long keptUntilUs) {
  private static final Duty RETIRED = new Duty.Deny(Cause.BAR, null, "its name is retired");

  Line.Kind kind() {
    return line.kind;
  }

  /** Whether a request of this session surely comes from its own login. */
  boolean speaksForItsLogin(Span when) {
    return login.openedUs() <= when.fromUs();
  }

  /** What its name and the line's other logins demand of a command or a redemption. */
  Duty barDuty(Request request) {
    return line.byRevokedLogins(request, cluster)
        .and(
            request.need() == Need.RECEIPT
                ? byName(request, nameInDoubt)
                : by(ending, request, false));
  }

  /** What its name demands of a look-up, which needs no login. */
  Duty lookUpDuty(Request request) {
    boolean inDoubt = nameInDoubt || login.revocation().mayApply(request.when());
    // A retired name is still looked up for the shells that go on under it.
    return retirement.mayApply(request.when()) && mayHaveLiveLogin(request)
        ? by(ending, request, true)
        : byName(request, inDoubt);
  }

  /** Whether its line had to refuse it, though its mint could have given it another name. */
  boolean wasSentOntoABar(Request request) {
    return line.byRevokedLogins(request, cluster) instanceof Duty.Revoked
        && byName(request, nameInDoubt) instanceof Duty.Permit;
  }

  /** Whether another mark may have ended it, so that a denial says nothing about its own. */
  boolean mayBeBarredByOther(Span when) {
    return (speaksForItsLogin(when) ? ending : retirement).mayApply(when);
  }

  /** Whether the line may have a live login, on which any request there rides. */
  boolean mayHaveLiveLogin(Request request) {
    return line.mayHaveLiveLogin(request, cluster);
  }

  /** Whether the store may have dropped this login, though it is good. */
  boolean mayBeForgotten(Span when) {
    return keptUntilUs < when.toUs();
  }

  private Duty byName(Request request, boolean inDoubt) {
    return by(retirement, request, inDoubt);
  }

  private Duty by(Revocation marks, Request request, boolean inDoubt) {
    if (cluster.deadlineUs(request, marks.savedUs()) < request.when().fromUs()) {
      return RETIRED;
    }
    return inDoubt || marks.mayApply(request.when())
        ? new Duty.Either(Cause.BAR)
        : new Duty.Permit();
  }
}
