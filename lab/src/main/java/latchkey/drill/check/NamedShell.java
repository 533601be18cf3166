package latchkey.drill.check;

/**
 * A shell from feature level 5 on. No accounting record ends it, since its connection may stay.
 *
 * @param retirement the marks on other credentials that may end it, or surely do
 * @param nameInDoubt whether its token may be refused under its name with no mark at all
 * @param keptUntilUs until when the store must remember its login
 */
record NamedShell(
    Cluster cluster,
    Login login,
    NamedLine line,
    Revocation retirement,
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
        .and(byName(request, nameInDoubt && request.need() == Need.RECEIPT));
  }

  @Override
  public Duty lookUpDuty(Request request) {
    return byName(request, nameInDoubt || login.revocation().mayApply(request.when()));
  }

  @Override
  public boolean wasSentOntoABar(Request request) {
    return line.byRevokedLogins(request, cluster) instanceof Duty.Revoked
        && byName(request, nameInDoubt) instanceof Duty.Permit;
  }

  @Override
  public boolean mayBeBarredByOther(Span when) {
    return retirement.mayApply(when);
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
    if (cluster.deadlineUs(request, retirement.savedUs()) < request.when().fromUs()) {
      return RETIRED;
    }
    return inDoubt || retirement.mayApply(request.when())
        ? new Duty.Either(Cause.BAR)
        : new Duty.Permit();
  }
}
