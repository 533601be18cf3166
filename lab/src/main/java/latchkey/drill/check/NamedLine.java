package latchkey.drill.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The logins of one {@link Line}. None ever leaves it by a record. */
final class NamedLine {
  final Line.Kind kind;

  private final List<Login> logins = new ArrayList<>(1);

  /** When the first mark on a login that opened here was saved. */
  private long revokedUs = Times.NEVER;

  NamedLine(Line.Kind kind) {
    this.kind = kind;
  }

  void add(Login login) {
    logins.add(login);
    if (kind == Line.Kind.SHARED && login.openedUs() != Times.NEVER) {
      revokedUs = Math.min(revokedUs, login.revocation().savedUs());
    }
  }

  /** A revoked login's connection may be open for ever, so every later permit here is its own. */
  Duty byRevokedLogins(Request request, Cluster cluster) {
    return cluster.deadlineUs(request, revokedUs) < request.when().fromUs()
        ? new Duty.Revoked("a revoked login has had this line", revokedUs, Cause.BAR)
        : new Duty.Permit();
  }

  boolean mayHaveLiveLogin(Request request, Cluster cluster) {
    var when = request.when();
    return logins.stream()
        .anyMatch(
            login ->
                login.mayOpenUs() <= when.toUs()
                    && !(login.byAge(cluster.run, when) instanceof Duty.Deny)
                    && cluster.deadlineUs(request, login.revocation().savedUs()) >= when.fromUs());
  }

  /** From when a mark may have hit another login of this port, which this one has not replaced. */
  long sharerMayBeRevokedUs(Login login) {
    return logins.stream()
        .filter(other -> other.openedUs() >= login.namedUs() && !other.equals(login))
        .mapToLong(other -> Math.max(other.mayOpenUs(), other.revocation().fromUs()))
        .reduce(Times.NEVER, Math::min);
  }

  Stream<String> describe(Span when) {
    return Login.describeNearest(logins, kind, when);
  }
}
