package latchkey.simulation.check;

import static latchkey.simulation.Invariant.A_FRESH_LOGIN_WORKS_BESIDE_A_BAR;
import static latchkey.simulation.Invariant.EVERY_REFUSAL_HAS_A_CAUSE;
import static latchkey.simulation.Invariant.THE_PLAIN_NAME_COMES_BACK;
import static latchkey.simulation.world.Outcome.BARRED;

import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Login;

/** A mint's user name gets past every bar, and is the plain one unless a bar may stand. */
record NameCheck(Judge judge, Bars bars) {
  void checkHistory() {
    History history = judge.world().history();
    history.mints.stream().filter(mint -> mint.attempt().outcome().isYes()).forEach(this::check);
    history.logins.stream().filter(login -> login.firstDecided() != null).forEach(this::check);
  }

  private void check(History.Mint mint) {
    var attempt = mint.attempt();
    String principal = mint.signIn().principal();
    Box box = judge.boxOf(mint);
    if (!bars.mayBarThePlainName(mint, box)) {
      judge
          .tally()
          .check(
              followsARevokedShell(mint, box)
                  ? THE_PLAIN_NAME_COMES_BACK
                  : EVERY_REFUSAL_HAS_A_CAUSE,
              attempt.value().user().equals(principal),
              () -> "%s named %s on %s".formatted(attempt, attempt.value().user(), box));
    }
  }

  private void check(Login login) {
    var first = login.firstDecided();
    if (followsARevokedShell(login.mint(), login.box())
        && !bars.mayBar(login, RedemptionCheck.leastIndex(login), first.endedMs())) {
      judge
          .tally()
          .check(
              A_FRESH_LOGIN_WORKS_BESIDE_A_BAR,
              first.outcome() != BARRED,
              () -> first + " for " + login);
    }
  }

  private boolean followsARevokedShell(History.Mint mint, Box box) {
    var attempt = mint.attempt();
    return bars.loginsOf(mint.signIn().principal(), box, attempt.beganMs()).stream()
        .filter(earlier -> !earlier.box().hasOwnPorts())
        .anyMatch(earlier -> judge.revocations().surelyKill(earlier.mint(), attempt.markIndex()));
  }
}
