package latchkey.simulation.check;

import static latchkey.simulation.Invariant.A_LINE_ENDS_WITH_ITS_SHELLS;
import static latchkey.simulation.Invariant.A_STOP_ENDS_NO_OTHER_SHELL;
import static latchkey.simulation.Invariant.P6_A_RUNNING_SERVER_IS_NEVER_SILENT;
import static latchkey.simulation.Invariant.P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL;
import static latchkey.simulation.Invariant.P6_THE_REVOKED_ARE_DENIED;
import static latchkey.simulation.world.Outcome.NO_LOGIN;

import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Move;
import latchkey.simulation.world.Shell;

/** P6 and P7 as a shell meets them, and the reason for each denial. */
record CommandCheck(Judge judge, Bars bars) {
  /** Devices wait longer, and then many run the command. */
  private static final long ANSWER_MS = 2000;

  void checkHistory() {
    for (Login login : judge.world().history().logins) {
      for (Shell shell : login.shells) {
        shell.starts.forEach(start -> judge.recorded(start, login));
        shell.stops.forEach(stop -> judge.recorded(stop, login));
        shell.execs.forEach(exec -> check(exec, shell));
        shell.commands.forEach(command -> check(command, shell));
      }
    }
  }

  private void check(Attempt<?> request, Shell shell) {
    checkAnswered(request, shell);
    judge.served(request, shell.login());
    if (!request.outcome().isDecided()) {
      return;
    }
    judge.ceiling(request, shell);
    LineHistory line = bars.lineOf(shell.login());
    Box box = shell.login().box();
    long index = judge.truth().bindingIndex(request, request.endedMs());
    if (line.isSurelyOver(request.beganMs(), request.endedMs(), index)
        && !new Blackouts(judge).mayKeepRights(shell.login(), line, request, index)
        && judge
            .moves()
            .of(box, request.endedMs())
            .noneMatch(move -> move.kind != Move.Kind.NEW_ADDRESS && move.boxes.contains(box))) {
      judge.denied(A_LINE_ENDS_WITH_ITS_SHELLS, request, shell);
    }
    // An answer that comes when its shell is gone reaches nobody.
    if (request.endedMs() < shell.closedMs()) {
      checkRevoked(request, shell, line, index);
      if (request.endedMs() < line.earliestEndMs(shell.login())) {
        checkGood(request, shell, line);
      }
    }
  }

  private void checkAnswered(Attempt<?> request, Shell shell) {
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

  /** A device that asks about commands has no excuse. */
  private void checkRevoked(Attempt<?> request, Shell shell, LineHistory line, long index) {
    if (judge.revocations().surelyKill(shell.mint(), index)) {
      boolean tempted =
          line.logins.stream()
              .filter(other -> other.firstSentMs() <= request.endedMs())
              .anyMatch(other -> !judge.revocations().mayKill(other.mint(), request.endedMs()));
      if (shell.login().box().isJunos()
          && line.mayHaveALiveLogin(request.beganMs(), request.endedMs(), index)) {
        return; // Its exec does not say whose it is, and the line has no bar.
      }
      judge.denied(
          tempted ? P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL : P6_THE_REVOKED_ARE_DENIED,
          request,
          shell);
    }
  }

  private void checkGood(Attempt<?> request, Shell shell, LineHistory line) {
    Login login = shell.login();
    long byMs = request.endedMs();
    if (judge
        .moves()
        .since(login.mint(), login.box(), request.markIndex(), byMs)
        .anyMatch(move -> move.kind != Move.Kind.NEW_ADDRESS && move.boxes.contains(login.box()))) {
      return;
    }
    var evidence = new Evidence(judge.world().history());
    boolean mayBeLost = line.mayHaveLostItsRights(shell, byMs) || evidence.mayBeCutOff(shell, byMs);
    if (!mayBeLost && line.hasAnothersStop(shell, byMs)) {
      judge
          .tally()
          .check(
              A_STOP_ENDS_NO_OTHER_SHELL,
              request.outcome() != NO_LOGIN,
              () -> request + " for " + shell);
    }
    if (request.outcome().isYes()) {
      return;
    }
    boolean cause =
        switch (request.outcome()) {
          case STALE -> true;
          case REVOKED -> bars.mayDeny(login, byMs);
          case BARRED -> bars.mayDeny(login, byMs) || bars.mayBarAClosedLine(login, byMs);
          case LOCKED, DEVICE_LOCKED ->
              judge.mayBeLocked(
                  request.outcome(),
                  login.principal(),
                  shell.mint().device(),
                  request.markIndex(),
                  byMs);
          case NO_LOGIN -> mayBeLost;
          default -> false;
        };
    judge.hasCause(request, cause, shell);
  }
}
