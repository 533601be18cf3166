package latchkey.simulation.check;

import static latchkey.simulation.Invariant.A_MARK_ENDS_NO_OTHER_SIGN_IN;
import static latchkey.simulation.Invariant.A_PERMIT_NEEDS_A_LIVE_LOGIN;
import static latchkey.simulation.Invariant.A_STOP_ENDS_NO_RIGHTS;
import static latchkey.simulation.Invariant.EVERY_REFUSAL_HAS_A_CAUSE;
import static latchkey.simulation.Invariant.P6_A_RUNNING_SERVER_IS_NEVER_SILENT;
import static latchkey.simulation.Invariant.P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL;
import static latchkey.simulation.Invariant.P6_THE_REVOKED_ARE_DENIED;

import java.util.List;
import latchkey.model.estate.Device;
import latchkey.simulation.Invariant;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Shell;

/** P6 and P7 as a shell meets them, and the reason for each denial. An exec is like a command. */
record CommandCheck(Judge judge, Names names, Lines lines) {
  /** Devices wait longer, and then many run the command. */
  private static final long ANSWER_MS = 2000;

  void checkHistory() {
    for (Login login : judge.world().history().logins) {
      for (Shell shell : login.shells) {
        shell.starts.forEach(start -> judge.served(start, login));
        shell.stops.forEach(stop -> judge.served(stop, login));
        shell.execs.forEach(exec -> check(exec, shell));
        shell.commands.forEach(command -> check(command, shell));
      }
    }
  }

  private void check(Attempt<?> request, Shell shell) {
    Login login = shell.login();
    checkAnswered(judge, request, shell);
    Device device = login.mint().device();
    if (!mayNeedItsHomesWord(request, login)) {
      judge.served(request, login);
    } else if (judge.inventory().hasBeenEdited(device.name(), judge.views(request).to())) {
      judge.servedInPeace(request, login);
    } else {
      judge.served(request, device.region(), login);
    }
    if (!request.outcome().isDecided()) {
      return;
    }
    judge.ceiling(request, shell);
    long index = judge.truth().bindingIndex(request, request.endedMs());
    // An answer that comes when its shell is gone reaches nobody.
    if (request.endedMs() < shell.closedMs()) {
      // A device that asks about no command is outside of P6.
      if (!login.box().isJunos() && judge.revocations().surelyShutOut(login, index, request)) {
        judge.denied(
            hasASuccessor(login, request)
                ? P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL
                : P6_THE_REVOKED_ARE_DENIED,
            request,
            shell);
      } else if (request.endedMs() < lines.earliestEndMs(login)) {
        judge
            .tally()
            .check(
                atStakeIn(request, login),
                request.outcome().isYes()
                    || hasACause(request, login)
                    || new Wakes(judge, lines).mayRepeat(request, login),
                () -> request + " for " + shell);
      }
    }
    boolean live = lines.beside(login, request).anyMatch(it -> lines.mayBeLive(it, request, index));
    if (!live) {
      judge.denied(A_PERMIT_NEEDS_A_LIVE_LOGIN, request, shell);
    }
  }

  /**
   * A stand-in's no is not final for a line on which the device's home may have a good login. The
   * request is then owed as much as one for such a login.
   */
  private boolean mayNeedItsHomesWord(Attempt<?> request, Login login) {
    return login.box().isJunos()
        && login.mint().isStoodIn()
        && request.outcome() == Outcome.NO_STORE
        && (request.endedMs() >= lines.earliestEndMs(login)
            || lines.mayBeRevoked(login, request)
            || lines.mayBeForgotten(login, request.endedMs()));
  }

  static void checkAnswered(Judge judge, Attempt<?> request, Object shell) {
    long dueMs = request.sentMs() + ANSWER_MS;
    if (dueMs < judge.world().scheduler().nowMs()
        && judge.truth().ranThroughout(request.server(), request.sentMs(), dueMs)) {
      judge
          .tally()
          .check(
              P6_A_RUNNING_SERVER_IS_NEVER_SILENT,
              request.endedMs() <= dueMs,
              () -> request + " for " + shell);
    }
  }

  /** Whether its principal has logged in to its box since, under any name. */
  private boolean hasASuccessor(Login login, Attempt<?> request) {
    return judge.world().history().logins.stream()
        .filter(other -> other.box() == login.box() && other.principal().equals(login.principal()))
        .filter(other -> login.decidedMs() < other.decidedMs())
        .filter(other -> other.decidedMs() <= request.beganMs())
        .anyMatch(other -> other.firstDecided().outcome().isYes());
  }

  /** What a denial with no cause would break. */
  private Invariant atStakeIn(Attempt<?> request, Login login) {
    var since = new Span(judge.redemptionViews(login).to(), request.markIndex());
    if (names.isSurelyASignInName(login) && judge.retirements().revoke(login.principal(), since)) {
      return A_MARK_ENDS_NO_OTHER_SIGN_IN;
    }
    boolean stopped =
        login.shells.stream()
            .flatMap(shell -> shell.stops.stream())
            .anyMatch(stop -> stop.endedMs() < request.beganMs());
    return stopped ? A_STOP_ENDS_NO_RIGHTS : EVERY_REFUSAL_HAS_A_CAUSE;
  }

  private boolean hasACause(Attempt<?> denial, Login login) {
    return switch (denial.outcome()) {
      case STALE -> true;
      // A login that was forgotten gets the answer of whichever is left on its line.
      case REVOKED, BARRED, NO_LOGIN ->
          lines.mayBeMoved(login, denial)
              || lines.mayBeRevoked(login, denial)
              || lines.mayBeForgotten(login, denial.endedMs());
      case LOCKED, DEVICE_LOCKED ->
          lines.mayBeMoved(login, denial)
              || judge.mayBeLocked(denial, login.mint(), List.of(denial), denial.markIndex());
      default -> lines.mayBeMoved(login, denial);
    };
  }
}
