package latchkey.simulation.check;

import static latchkey.simulation.Invariant.LIFETIMES_HOLD;
import static latchkey.simulation.Invariant.P1_A_TOKEN_REDEEMS_ONCE;
import static latchkey.simulation.Invariant.P2_A_RESEND_GETS_THE_SAME_ANSWER;
import static latchkey.simulation.Invariant.P6_THE_REVOKED_ARE_DENIED;
import static latchkey.simulation.Invariant.P7_NOTHING_IS_SERVED_PAST_THE_CEILING;
import static latchkey.simulation.world.Outcome.ALREADY_USED;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;

import java.util.List;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Shell;
import latchkey.store.Redemption;

/** P1, P2, and the reason for each redemption's answer. */
record RedemptionCheck(Judge judge, History history, Revocations revocations, Tally tally) {
  static final long RECEIPT_MS = 60_000;
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  void checkHistory() {
    for (Shell shell : history.shells) {
      shell.copies.forEach(copy -> judge.served(copy, shell.mint().device().region(), shell));
      var first = shell.firstDecided();
      if (first != null) {
        checkSingleUse(shell, first);
        checkCopies(shell, first);
        checkDecision(shell, first);
      }
    }
  }

  private void checkSingleUse(Shell shell, Attempt<Redemption> first) {
    for (Shell rival : rivalsOf(shell)) {
      if (rival.copies.stream().anyMatch(copy -> copy.outcome().isYes())) {
        tally.check(
            P1_A_TOKEN_REDEEMS_ONCE,
            shell.copies.stream().noneMatch(copy -> copy.outcome().isYes()),
            () -> first + " for " + shell + ", and " + rival.copies + " for " + rival);
      }
    }
  }

  private void checkCopies(Shell shell, Attempt<Redemption> first) {
    for (var copy : shell.copies) {
      if (copy != first && copy.outcome().isDecided()) {
        boolean late = copy.endedMs() > shell.firstSentMs() + RECEIPT_MS;
        // A second use leaves no receipt. It stays refused, in other words once the token is gone.
        boolean forgotten =
            first.outcome() == ALREADY_USED
                && copy.outcome() == UNKNOWN_TOKEN
                && rivalsOf(shell).stream()
                    .anyMatch(
                        rival ->
                            !rival.copies.isEmpty()
                                && copy.endedMs() > rival.firstSentMs() + RECEIPT_MS);
        tally.check(
            P2_A_RESEND_GETS_THE_SAME_ANSWER,
            copy.outcome() == first.outcome() || forgotten || (late && !copy.outcome().isYes()),
            () -> first + ", then " + copy + ", for " + shell);
      }
    }
  }

  /** Any copy that was sent before the first answer may be the one that was decided. */
  private void checkDecision(Shell shell, Attempt<Redemption> first) {
    long byMs = first.endedMs();
    var senders =
        shell.copies.stream().filter(copy -> copy.wasTakenUp() && copy.beganMs() <= byMs).toList();
    long index =
        senders.stream().mapToLong(copy -> judge.truth().bindingIndex(copy, byMs)).min().orElse(0);
    History.Mint mint = shell.mint();
    long lifetimeMs = judge.world().settings().tokenLifetime().toMillis();
    if (revocations.surelyKill(mint, index)) {
      judge.denied(P6_THE_REVOKED_ARE_DENIED, first, shell);
    }
    if (senders.stream().allMatch(copy -> judge.isPastCeiling(copy, byMs))) {
      judge.denied(P7_NOTHING_IS_SERVED_PAST_THE_CEILING, first, shell);
    }
    if (shell.firstSentMs() > mint.attempt().endedMs() + lifetimeMs + SLACK_MS) {
      judge.denied(LIFETIMES_HOLD, first, shell);
    }
    if (first.outcome().isYes()) {
      return;
    }
    long known = senders.stream().mapToLong(Attempt::markIndex).min().orElse(0);
    boolean cause =
        switch (first.outcome()) {
          case UNKNOWN_TOKEN -> byMs >= mint.attempt().beganMs() + lifetimeMs - SLACK_MS;
          case ALREADY_USED ->
              rivalsOf(shell).stream().anyMatch(rival -> rival.firstSentMs() <= byMs);
          case STALE -> senders.stream().anyMatch(copy -> judge.mayBeStale(copy, byMs));
          case REVOKED -> revocations.mayKill(mint, byMs);
          case BARRED -> CommandCheck.mayHoldADeadLogin(shell, byMs, history, revocations);
          case LOCKED, DEVICE_LOCKED ->
              judge.mayBeLocked(
                  first.outcome(), mint.signIn().principal(), mint.device(), known, byMs);
          default -> false;
        };
    judge.hasCause(first, cause, shell);
  }

  private List<Shell> rivalsOf(Shell shell) {
    return history.shells.stream()
        .filter(other -> other != shell && other.mint().attempt() == shell.mint().attempt())
        .toList();
  }
}
