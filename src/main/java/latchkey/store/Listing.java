package latchkey.store;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Refusal;

/** Reads one page of a shard's logins, in a time that live requests can spare. */
final class Listing {
  private static final int LOGINS_PER_SCAN = 5000;
  private static final int MAX_BARS = 100;

  private Listing() {}

  static LoginPage page(StoreState state, StoreRequest.ListLogins request, long nowMs) {
    LoginQuery query = request.query();
    List<Line> bars =
        request.after() == 0 && !query.onlyUnstoppable()
            ? state.lines.barsWithoutLogins(query::names, MAX_BARS)
            : List.of();
    List<Login> scanned = state.lines.loginsAfter(request.after(), LOGINS_PER_SCAN);
    var listed = new ArrayList<LoginPage.Listed>();
    for (Login login : scanned) {
      if (matches(state, query, login)) {
        listed.add(
            new LoginPage.Listed(
                login,
                isRevoked(state, login),
                state.lines.summary(login.line(), nowMs).refusal()));
        if (listed.size() >= request.limit()) {
          return new LoginPage(listed, bars, login.number());
        }
      }
    }
    long next = scanned.size() < LOGINS_PER_SCAN ? 0 : scanned.getLast().number();
    return new LoginPage(listed, bars, next);
  }

  /** A stop record does not say whose it is, so a login counts until its whole line is closed. */
  private static boolean matches(StoreState state, LoginQuery query, Login login) {
    return query.names(login.line())
        && (!query.onlyUnstoppable()
            || (login.line().kind() == LineKind.UNASKED && isRevoked(state, login)));
  }

  private static boolean isRevoked(StoreState state, Login login) {
    Refusal refusal = state.mirror.view().marks().against(login.token());
    return login.isDeadForGood(refusal, state.mirror.index());
  }
}
