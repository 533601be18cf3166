package latchkey.store.shells;

import java.util.List;
import java.util.function.Predicate;
import latchkey.model.Minted;
import latchkey.model.SignIn;

/**
 * Every login that may have a shell on a line: all since the line was last empty, because one login
 * can carry several shells. Old ones are forgotten only by widening what a mark hits.
 *
 * @param named oldest first
 * @param signIns those of the logins that are no longer named
 * @param anyToken there may be a login of any other credential of the principal's
 * @param unnamedRevoked a mark may have hit a login that is not named
 */
public record LineLogins(
    List<Named> named, List<SignIn> signIns, boolean anyToken, boolean unnamedRevoked) {

  /** One login. Once revoked it stays so, even after its mark is pruned. */
  public record Named(Minted token, long openedAtMs, long expiresAtMs, boolean revoked) {
    Named asRevoked() {
      return new Named(token, openedAtMs, expiresAtMs, true);
    }
  }

  public static final LineLogins NONE = new LineLogins(List.of(), List.of(), false, false);
  public static final int MAX_NAMED = 256;
  private static final int MAX_SIGN_INS = 64;

  /** Once some logins are unnamed, more names would make a mark hardly any more exact. */
  private static final int MAX_NAMED_BESIDE_UNNAMED = 64;

  public boolean anyRevoked() {
    return unnamedRevoked || Lists.indexOf(named, Named::revoked) != Lists.NOWHERE;
  }

  public boolean allNamedRevoked() {
    return !named.isEmpty() && Lists.indexOf(named, login -> !login.revoked()) == Lists.NOWHERE;
  }

  public boolean hasUnnamed() {
    return anyToken || unnamedRevoked || !signIns.isEmpty();
  }

  public LineLogins with(Named login) {
    var more = new LineLogins(Lists.plus(named, login), signIns, anyToken, unnamedRevoked);
    if (named.size() < (signIns.isEmpty() && !anyToken ? MAX_NAMED : MAX_NAMED_BESIDE_UNNAMED)) {
      return more;
    }
    return more.unnamingOldest(more.named.size() - MAX_NAMED_BESIDE_UNNAMED);
  }

  public LineLogins withAnyToken() {
    return new LineLogins(named, List.of(), true, unnamedRevoked);
  }

  public LineLogins withUnnamedRevoked() {
    return new LineLogins(named, List.of(), anyToken, true);
  }

  /** This very object if the marks change nothing. */
  LineLogins after(NewMarks marks) {
    List<Named> checked = named;
    if (Lists.indexOf(named, login -> isNewlyHit(login, marks)) != Lists.NOWHERE) {
      checked = named.stream().map(it -> isNewlyHit(it, marks) ? it.asRevoked() : it).toList();
    }
    boolean revoked =
        unnamedRevoked
            || (anyToken && marks.mayHitAnyToken())
            || signIns.stream().anyMatch(marks::mayHitATokenOf);
    return checked.equals(named) && revoked == unnamedRevoked
        ? this
        : new LineLogins(checked, signIns, anyToken, revoked);
  }

  LineLogins unnamingExpired(long beforeMs) {
    int firstLive = Lists.indexOf(named, login -> login.expiresAtMs() >= beforeMs);
    return unnamingOldest(firstLive == Lists.NOWHERE ? named.size() : firstLive);
  }

  /** Keeps only the sign-ins of these logins, or if those are many, not even them. */
  private LineLogins unnamingOldest(int count) {
    List<SignIn> known = signIns;
    boolean any = anyToken;
    boolean revoked = unnamedRevoked;
    for (Named login : named.subList(0, count)) {
      revoked |= login.revoked();
      if (!any && !known.contains(login.token().signIn())) {
        any = known.size() >= MAX_SIGN_INS;
        known = any ? List.of() : Lists.plus(known, login.token().signIn());
      }
    }
    return new LineLogins(List.copyOf(named.subList(count, named.size())), known, any, revoked);
  }

  /** For logins that are proven to have no shell. */
  LineLogins without(Predicate<Named> ended) {
    return new LineLogins(Lists.keeping(named, ended.negate()), signIns, anyToken, unnamedRevoked);
  }

  /** With the other's logins too, all as revoked. */
  LineLogins inheriting(LineLogins other) {
    LineLogins all = other.hasUnnamed() || other.named.isEmpty() ? withUnnamedRevoked() : this;
    for (Named login : other.named) {
      if (!named.contains(login.asRevoked())) {
        all = all.with(login.asRevoked());
      }
    }
    return all;
  }

  private static boolean isNewlyHit(Named login, NewMarks marks) {
    return !login.revoked() && marks.hit(login.token());
  }
}
