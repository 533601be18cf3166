package latchkey.simulation.check;

import java.util.stream.Stream;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Login;

/**
 * What a run that began below level 5 may deny beyond the rules for names. Until that level is
 * committed, a mark or a move bars lines. Nothing here excuses a permit.
 */
record Upgrade(Judge judge) {
  /** Whether any of these views may be from before the commit. */
  boolean mayPrecede(Span span) {
    return span.from() < judge.truth().commit().to();
  }

  /** Whether the old rules may have barred it on any box, in which case the commit retires it. */
  boolean mayBarThePlainName(String principal, Box box) {
    long byMs = judge.truth().commitMs();
    Stream<Box> used =
        judge.world().history().logins.stream()
            .filter(login -> login.principal().equals(principal) && login.firstSentMs() <= byMs)
            .map(Login::box);
    return byMs > 0
        && Stream.concat(Stream.of(box), used)
            .distinct()
            .anyMatch(
                it ->
                    mayHaveADeadLogin(principal, it, byMs)
                        || judge.moves().of(it, byMs).findAny().isPresent()
                        || new Outages(judge).mayDoubt(it, byMs));
  }

  /** A mark bars only the lines that have had a login which it hits. */
  private boolean mayHaveADeadLogin(String principal, Box box, long byMs) {
    return judge.world().history().logins.stream()
        .filter(
            it -> it.box() == box && it.principal().equals(principal) && it.firstSentMs() <= byMs)
        .anyMatch(it -> judge.revocations().mayKill(it.mint(), byMs));
  }

  /** Whether a login from before the commit may have been barred, or ended afterwards. */
  boolean mayEnd(Login login, Span now, long byMs) {
    if (!mayPrecede(judge.redemptionViews(login))) {
      return false;
    }
    long oldMs = Math.min(byMs, judge.truth().commitMs());
    var sinceTheCommit = new Span(judge.truth().commit().from(), now.to());
    return judge.retirements().revoke(login.principal(), sinceTheCommit)
        || judge.moves().of(login.box(), oldMs).findAny().isPresent()
        || (new Outages(judge).mayDoubt(login.box(), oldMs)
            && judge.revocations().mayConcern(login.principal(), login.box(), oldMs))
        || judge.world().history().logins.stream()
            .filter(other -> other.box() == login.box() && other.firstSentMs() <= oldMs)
            .filter(other -> Lines.mayShare(other, login, login.mint().device()))
            .anyMatch(other -> judge.revocations().mayKill(other.mint(), oldMs));
  }
}
