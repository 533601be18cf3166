package latchkey.simulation.check;

import static latchkey.simulation.Invariant.A_CALM_REGION_SERVES;
import static latchkey.simulation.Invariant.A_SHARED_LINE_ENDS_WITH_ITS_LOGINS;
import static latchkey.simulation.Invariant.A_STOP_ENDS_NO_OTHER_LOGIN;
import static latchkey.simulation.Invariant.LIFETIMES_HOLD;
import static latchkey.simulation.Invariant.P6_THE_REVOKED_ARE_DENIED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.STALE;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.server.Authorization;
import latchkey.simulation.world.Arrivals;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Shell;

/** P6 and P7 as a shell meets them, and the reason for each denial. */
record CommandCheck(Judge judge, History history, Revocations revocations) {
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  /** How long a server tries to deliver a start record. */
  private static final long START_MS = 2000;

  /** Whether some token that was typed on this shell's line may be dead. */
  static boolean mayHoldADeadLogin(
      Shell shell, long byMs, History history, Revocations revocations) {
    return onLineOf(shell, history).stream()
        .anyMatch(other -> other.firstSentMs() <= byMs && revocations.mayKill(other.mint(), byMs));
  }

  void checkHistory() {
    var sharedLines = new HashMap<Line, SharedLine>();
    for (Shell shell : history.shells) {
      String home = shell.mint().device().region();
      shell.stops.forEach(stop -> judge.served(stop, home, shell));
      checkStart(shell);
      List<Shell> line = onLineOf(shell, history);
      SharedLine shared =
          hasOwnPort(shell) || line.size() == 1
              ? null
              : sharedLines.computeIfAbsent(
                  shell.asker().line(), _ -> new SharedLine(line, judge.world()));
      for (var command : shell.commands) {
        judge.served(command, home, shell);
        if (command.outcome().isDecided()) {
          judge.ceiling(command, shell);
          if (!hasEnded(shell, line, command.endedMs())) {
            check(command, shell, line, shared);
          }
        }
      }
    }
  }

  /** A start record gets no answer, and one that is lost excuses an inexact match. */
  private void checkStart(Shell shell) {
    long sentMs = shell.startedMs();
    if (sentMs > 0
        && shell.accounting().sendsStarts()
        && judge.truth().peace.heldThroughout(sentMs - Conditions.HEAL_MS, sentMs + START_MS)) {
      judge
          .tally()
          .check(
              A_CALM_REGION_SERVES,
              judge.world().arrivals().startMs(shell) != Arrivals.NEVER,
              () -> "no start record arrived for " + shell);
    }
  }

  /** {@code shared} is null unless other shells may keep this one's line open. */
  private void check(
      Attempt<Authorization> command, Shell shell, List<Shell> line, SharedLine shared) {
    long byMs = command.endedMs();
    long lifetimeMs = judge.world().settings().loginLifetime().toMillis();
    boolean mayBeExpired = byMs >= shell.firstSentMs() + lifetimeMs - SLACK_MS;
    boolean mayBeLost = shared != null && shared.mayHaveLostItsLogin(shell, byMs);
    // Once its own login has expired a shell rides on the line's others, unless a bar stops it.
    boolean mayRide = shared != null && mayBeExpired && byMs >= barredUntilMs(shell, line);
    if (!mayRide
        && revocations.surelyKill(shell.mint(), judge.truth().bindingIndex(command, byMs))) {
      judge.denied(P6_THE_REVOKED_ARE_DENIED, command, shell);
    }
    if (line.size() == 1
        && command.beganMs() > shell.firstDecided().endedMs() + lifetimeMs + SLACK_MS) {
      judge.denied(LIFETIMES_HOLD, command, shell);
    }
    if (shared != null && shared.isSurelyOver(command.beganMs(), byMs)) {
      judge.denied(A_SHARED_LINE_ENDS_WITH_ITS_LOGINS, command, shell);
    }
    if (shared != null && !mayBeExpired && !mayBeLost && shared.hasAnothersStop(shell, byMs)) {
      judge
          .tally()
          .check(
              A_STOP_ENDS_NO_OTHER_LOGIN,
              command.outcome() != NO_LOGIN,
              () -> command + " for " + shell);
    }
    if (command.outcome().isYes() || mayBeExpired) {
      return;
    }
    boolean cause =
        switch (command.outcome()) {
          case STALE -> true;
          case REVOKED, BARRED -> mayHoldADeadLogin(shell, byMs, history, revocations);
          case LOCKED, DEVICE_LOCKED ->
              judge.mayBeLocked(
                  command.outcome(),
                  shell.asker().user(),
                  shell.mint().device(),
                  command.markIndex(),
                  byMs);
          case NO_LOGIN -> mayBeLost || mayGetAnothersStop(shell, line);
          default -> false;
        };
    judge.hasCause(command, cause, shell);
  }

  /**
   * Until when the line is surely barred for this shell, if it sends no stop record. A mark must
   * have reached the store before its login expired, and each command that the store decides in
   * time keeps the bar for another lifetime. No admin closes a line in a random run.
   */
  private long barredUntilMs(Shell shell, List<Shell> line) {
    long lifetimeMs = judge.world().settings().loginLifetime().toMillis();
    List<Attempt<Authorization>> decided =
        line.stream()
            .flatMap(each -> each.commands.stream())
            .filter(command -> command.outcome().isDecided() && command.outcome() != STALE)
            .sorted(Comparator.comparingLong(Attempt::endedMs))
            .toList();
    long untilMs = shell.firstSentMs() + lifetimeMs - SLACK_MS;
    for (var command : decided) {
      if (command.endedMs() >= untilMs) {
        break;
      }
      if (command.beganMs() >= shell.firstDecided().endedMs()
          && revocations.surelyKill(
              shell.mint(), judge.truth().bindingIndex(command, command.endedMs()))) {
        untilMs = Math.max(untilMs, command.beganMs() + lifetimeMs - SLACK_MS);
      }
    }
    return untilMs;
  }

  /** A command that waited in a paused server may be decided when its shell is gone. */
  private static boolean hasEnded(Shell shell, List<Shell> line, long byMs) {
    return shell.stops.stream().anyMatch(stop -> stop.beganMs() <= byMs)
        || (hasOwnPort(shell)
            && line.subList(line.indexOf(shell) + 1, line.size()).stream()
                .anyMatch(
                    next ->
                        next.mint().attempt() != shell.mint().attempt()
                            && next.firstSentMs() <= byMs));
  }

  /** If start records are lost, nothing tells the stop of a port's last shell from this one's. */
  private static boolean mayGetAnothersStop(Shell shell, List<Shell> line) {
    return hasOwnPort(shell)
        && line.subList(0, line.indexOf(shell)).stream()
            .filter(former -> !former.stops.isEmpty())
            .anyMatch(
                former ->
                    former.stops.stream()
                        .noneMatch(
                            stop ->
                                stop.outcome().isYes() && stop.endedMs() < shell.firstSentMs()));
  }

  private static boolean hasOwnPort(Shell shell) {
    return shell.asker().line().kind() == LineKind.OWN_PORT;
  }

  private static List<Shell> onLineOf(Shell shell, History history) {
    Line line = shell.asker().line();
    return history.shells.stream().filter(other -> other.asker().line().equals(line)).toList();
  }
}
