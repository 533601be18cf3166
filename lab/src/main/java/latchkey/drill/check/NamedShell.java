package latchkey.drill.check;

/**
 * A shell from feature level 5 on. No accounting record ends it, since its connection may stay.
 *
 * @param retirement the marks on other credentials that may retire its name, or surely do
 * @param ending those among them that also end a shell which is open already
 * @param nameInDoubt whether its token may be refused under its name with no mark at all
 * @param keptUntilUs until when the store must remember its login
 */
record NamedShell(
    Cluster cluster,
    Login login,
    NamedLine line,
    Revocation retirement,
    Revocation ending,
    boolean nameInDoubt,
    long keptUntilUs)
    implements Shell {
  private static final Duty RETIRED = new Duty.Deny(Cause.BAR, null, "its name is retired");

  @Override
  public Line.Kind kind() {
    return line.kind;
  }

  @Override
  public boolean speaksForItsLogin(Span when) {
    return login.openedUs() <= when.fromUs();
  }

  @Override
  public Duty barDuty(Request request) {
    return line.byRevokedLogins(request, cluster)
        .and(
            request.need() == Need.RECEIPT
                ? byName(request, nameInDoubt)
                : by(ending, request, false));
  }

  @Override
  public Duty lookUpDuty(Request request) {
    boolean inDoubt = nameInDoubt || login.revocation().mayApply(request.when());
    // A retired name is still looked up for the shells that go on under it.
    return retirement.mayApply(request.when()) && mayHaveLiveLogin(request)
        ? by(ending, request, true)
        : byName(request, inDoubt);
  }

  @Override
  public boolean wasSentOntoABar(Request request) {
    return line.byRevokedLogins(request, cluster) instanceof Duty.Revoked
        && byName(request, nameInDoubt) instanceof Duty.Permit;
  }

  @Override
  public boolean mayBeBarredByOther(Span when) {
    return (speaksForItsLogin(when) ? ending : retirement).mayApply(when);
  }

  @Override
  public boolean mayHaveLiveLogin(Request request) {
    return line.mayHaveLiveLogin(request, cluster);
  }

  @Override
  public boolean mayHideLogout(Span when) {
    return false;
  }

  @Override
  public boolean mayBeForgotten(Span when) {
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
