package latchkey.drill.check;

import java.util.List;

/**
 * A shell below feature level 5, where its stop record ends it.
 *
 * @param bars those that may catch it
 */
record CountedShell(Cluster cluster, Login login, CountedLine line, List<Bar> bars)
    implements Shell {
  @Override
  public Line.Kind kind() {
    return line.kind;
  }

  @Override
  public boolean speaksForItsLogin(Span when) {
    return login.surelyOpen().contains(when);
  }

  @Override
  public Duty barDuty(Request request) {
    var duty = line.byRevokedShells(request, cluster);
    return mayBeCaught(request.when()) ? duty.and(new Duty.Either(Cause.BAR)) : duty;
  }

  @Override
  public Duty lookUpDuty(Request request) {
    return new Duty.Permit();
  }

  @Override
  public boolean wasSentOntoABar(Request request) {
    return line.byRevokedShells(request, cluster) instanceof Duty.Revoked
        && !mayBeCaught(request.when());
  }

  @Override
  public boolean mayBeBarredByOther(Span when) {
    return bars.stream()
        .anyMatch(bar -> bar.stands().overlaps(when) && !bar.by().equals(login.revocation()));
  }

  @Override
  public boolean mayHaveLiveLogin(Request request) {
    return line.mayHaveLiveShell(request, cluster);
  }

  @Override
  public boolean mayHideLogout(Span when) {
    return line.mayBeCrowded(when);
  }

  @Override
  public boolean mayBeForgotten(Span when) {
    return false;
  }

  private boolean mayBeCaught(Span when) {
    return bars.stream().anyMatch(bar -> bar.stands().overlaps(when));
  }
}
