package latchkey.drill.check;

import java.util.List;

/**
 * One session's login in its place on a line.
 *
 * @param bars those that may catch it
 */
record Shell(Login login, Line line, List<Bar> bars) {
  /** What the line's bars demand of a command or a redemption. */
  Duty barDuty(Request request, Cluster cluster) {
    var duty = line.byRevokedShells(request, cluster);
    return mayBeCaught(request.when()) ? duty.and(new Duty.Either(Cause.BAR)) : duty;
  }

  /** Whether its line had to refuse it, though its mint could have given it another name. */
  boolean wasSentOntoABar(Request request, Cluster cluster) {
    return line.byRevokedShells(request, cluster) instanceof Duty.Revoked
        && !mayBeCaught(request.when());
  }

  /** Whether another mark may have barred it, so that a denial says nothing about its own. */
  boolean mayBeBarredByOther(Span when) {
    return bars.stream()
        .anyMatch(bar -> bar.stands().overlaps(when) && !bar.by().equals(login.revocation()));
  }

  private boolean mayBeCaught(Span when) {
    for (var bar : bars) {
      if (bar.stands().overlaps(when)) {
        return true;
      }
    }
    return false;
  }
}
