package latchkey.simulation.check;

import static latchkey.simulation.world.Shell.NEVER;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.LineKind;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.LineKey;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Shell;

/**
 * From when the broker surely had evidence that a shell was gone. It goes by what the boxes and the
 * admins were told, and never by what the store holds.
 */
record Evidence(History history) {
  /** A request that is answered this soon was not sent twice on its way to the shard. */
  private static final long PROMPT_MS = 250;

  /** When the first of these copies was acknowledged, or NEVER. */
  static long acknowledgedMs(List<? extends Attempt<?>> copies) {
    return copies.stream()
        .filter(copy -> copy.outcome().isYes())
        .mapToLong(Attempt::endedMs)
        .min()
        .orElse(NEVER);
  }

  static long firstSentMs(List<? extends Attempt<?>> copies) {
    return copies.isEmpty() ? NEVER : copies.getFirst().sentMs();
  }

  /** On Linux a login's look-up may be counted before its token is typed. */
  static long firstCountedMs(Login login) {
    return Math.min(login.firstSentMs(), firstSentMs(login.shells.getFirst().lookUps));
  }

  /** A refusal proves nothing once the receipt of an acceptance may be gone. */
  static boolean mayHaveOpened(Login login) {
    var first = login.firstDecided();
    if (login.shells.getFirst().lookUps.stream().anyMatch(Attempt::wasTakenUp)) {
      return true; // Its look-up may be counted as a further session.
    }
    return first == null
        ? login.copies.stream().anyMatch(Attempt::wasTakenUp)
        : first.outcome().isYes()
            || first.endedMs() > login.firstSentMs() + RedemptionCheck.RECEIPT_MS;
  }

  /** From when every shell that the login may have added to its line is accounted for, or NEVER. */
  long accountedMs(Login login, List<Login> line) {
    return Math.min(byRecordsMs(login, line), closedMs(login, _ -> true));
  }

  /** The same, if no admin's word is taken for it. */
  long byRecordsMs(Login login, List<Login> line) {
    return line.stream()
        .filter(other -> other == login || mayTakeLaterRecords(other, login))
        .flatMap(other -> other.shells.stream())
        .mapToLong(shell -> accountedMs(shell, line))
        .max()
        .orElseThrow();
  }

  /** Whether a close may have set the login aside, where a later mark still finds it. */
  boolean mayBeSetAside(Login login) {
    return !login.box().hasOwnPorts()
        && closesOf(login).anyMatch(close -> login.firstSentMs() <= close.attempt().endedMs());
  }

  /** A close forgets only the logins that were listed as revoked. */
  long forgottenMs(Login login) {
    return closedMs(login, it -> it.revoked().contains(login.mint().attempt().value().id()));
  }

  /** Whether an admin may have closed the line by then, though the login had a shell open. */
  boolean mayBeClosedWhileOpen(Login login, long byMs) {
    return closesOf(login)
        .anyMatch(it -> it.spared().contains(login) && it.attempt().sentMs() <= byMs);
  }

  /** Whether an admin may have closed the line by then, beside this shell. */
  boolean mayBeCutOff(Shell shell, long byMs) {
    return mayBeClosedWhileOpen(shell.login(), byMs)
        || closesOf(shell.login())
            .anyMatch(
                it -> mayTakeAStopOf(it.spared(), shell, byMs) && it.attempt().sentMs() <= byMs);
  }

  /** A late stop of a shell that was closed while open may point to one that has no start. */
  private static boolean mayTakeAStopOf(List<Login> closed, Shell shell, long byMs) {
    return closed.stream()
        .flatMap(login -> login.shells.stream())
        .filter(other -> other.login().box().habits().givesElapsed() && !stopsInTime(other))
        .map(other -> firstSentMs(other.stops))
        .anyMatch(stopMs -> stopMs <= byMs && stopMs <= acknowledgedMs(shell.starts));
  }

  /** Whether its stop's elapsed time, counted back from its arrival, leads to its own login. */
  static boolean stopsInTime(Shell shell) {
    return shell.login().shells.size() == 1
        && shell.openedMs() <= shell.login().firstSentMs() + Conditions.CLOCK_SLACK_MS / 2
        && acknowledgedMs(shell.stops) - Conditions.CLOCK_SLACK_MS / 2 <= shell.closedMs()
        && shell.closedMs() != NEVER;
  }

  /** The start record of a shell that was closed without one may still come, and look like any. */
  private boolean mayTakeLaterRecords(Login closed, Login later) {
    return closed.firstSentMs() <= later.firstSentMs()
        && closesOf(closed)
            .filter(close -> closed.firstSentMs() <= close.attempt().endedMs())
            .anyMatch(
                close ->
                    closed.shells.stream()
                        .anyMatch(shell -> acknowledgedMs(shell.starts) >= close.listedMs()));
  }

  /** Those of the login's line that were not refused. */
  Stream<History.Close> closesOf(Login login) {
    return history.closes.stream()
        .filter(close -> LineKey.of(close.seen()).equals(LineKey.of(login)))
        .filter(close -> coversThePort(close, login))
        .filter(close -> close.attempt().outcome() != Outcome.CONFLICT);
  }

  /** A key has no port if its box ever shared its lines, even at another time. */
  private boolean coversThePort(History.Close close, Login login) {
    return close.seen().caller().port().equals(login.caller().port())
        || (close.kind() != LineKind.OWN_PORT && mayShareItsLine(close.seen(), close.listedMs()));
  }

  /**
   * The listing's word is not enough. Only a move that its user had not heard of changes the kind.
   */
  private boolean mayShareItsLine(Login login, long byMs) {
    History.Mint mint = login.mint();
    return mint.device().platform().lineKind() != LineKind.OWN_PORT
        || new Moves(history)
            .since(mint, login.box(), mint.attempt().markIndex(), byMs)
            .anyMatch(move -> move.kind.tangles);
  }

  private long accountedMs(Shell shell, List<Login> line) {
    if (shell.openedMs() == NEVER) {
      boolean uncounted =
          shell != shell.login().shells.getFirst()
              && Stream.concat(shell.execs.stream(), shell.lookUps.stream())
                  .allMatch(exec -> isOnce(exec) && !exec.outcome().isYes());
      return uncounted ? 0 : NEVER;
    }
    if (!isCountedOnce(shell) || mayLeaveALookUp(shell)) {
      return NEVER;
    }
    if (shell.openedMs() < history.upgradedMs && shell.starts.size() > 1) {
      return NEVER; // The two feature levels know a record's copies in different ways.
    }
    long startMs = acknowledgedMs(shell.starts);
    long stopMs = Math.min(acknowledgedMs(shell.stops), restartMs(shell, startMs));
    return hasATwin(shell, line) ? NEVER : Math.max(startMs, stopMs);
  }

  private static boolean isCountedOnce(Shell shell) {
    return shell.execs.size() <= 1 && shell.execs.stream().allMatch(Evidence::isOnce);
  }

  /** As an exec may count twice, so may a look-up. One that comes after its token explains none. */
  private static boolean mayLeaveALookUp(Shell shell) {
    return !shell.lookUps.isEmpty()
        && (shell.lookUps.size() > 1
            || !isOnce(shell.lookUps.getFirst())
            || (shell == shell.login().shells.getFirst()
                && shell.lookUps.getFirst().endedMs() > shell.login().firstSentMs()));
  }

  private static boolean isOnce(Attempt<?> exec) {
    return exec.outcome().isDecided() && exec.endedMs() - exec.beganMs() < PROMPT_MS;
  }

  /** Whether another shell's records may look just like this one's. */
  static boolean hasATwin(Shell shell, List<Login> line) {
    boolean timed = shell.login().box().habits().givesTimes();
    return line.stream()
        .flatMap(login -> login.shells.stream())
        .filter(other -> other != shell && other.openedMs() != NEVER)
        .filter(other -> other.task().equals(shell.task()))
        .anyMatch(other -> !timed || !(endsBefore(shell, other) || endsBefore(other, shell)));
  }

  private static boolean endsBefore(Shell one, Shell other) {
    return one.closedMs() != NEVER && one.closedSeconds() < other.openedSeconds();
  }

  /**
   * A restart ends the shells whose start records were there before its own, with earlier times.
   */
  private long restartMs(Shell shell, long startMs) {
    Box box = shell.login().box();
    boolean timed = box.habits().givesTimes() && shell.openedMs() >= history.upgradedMs;
    return box.restarts.stream()
        .filter(restart -> timed && startMs < restart.atMs())
        .filter(restart -> shell.openedSeconds() < restart.clockSeconds())
        .mapToLong(restart -> acknowledgedMs(restart.copies()))
        .min()
        .orElse(NEVER);
  }

  /** A close ends what was on the line when the admin listed it. */
  private long closedMs(Login login, Predicate<History.Close> chosen) {
    long settledMs = settledMs(login);
    return closesOf(login)
        .filter(chosen)
        .filter(close -> hasOneAddress(login, close.attempt().endedMs()))
        .filter(close -> close.attempt().outcome().isYes() && settledMs < close.listedMs())
        .mapToLong(close -> close.attempt().endedMs())
        .min()
        .orElse(NEVER);
  }

  /** On Linux a shell may be counted under any of its name's addresses, and a close ends one. */
  private boolean hasOneAddress(Login login, long byMs) {
    return history.logins.stream()
        .filter(other -> LineKey.of(other).equals(LineKey.of(login)))
        .filter(other -> firstCountedMs(other) <= byMs)
        .allMatch(other -> other.caller().remoteAddress().equals(login.caller().remoteAddress()));
  }

  /** After this, none of the login's requests and records can add a shell to its line. */
  static long settledMs(Login login) {
    long settledMs = login.firstDecided() == null ? NEVER : login.firstDecided().endedMs();
    for (Shell shell : login.shells) {
      for (List<? extends Attempt<?>> requests :
          List.of(shell.execs, shell.lookUps, shell.starts)) {
        for (Attempt<?> request : requests) {
          boolean lost = request.hasEnded() && !request.wasTakenUp();
          if (!lost) {
            settledMs =
                Math.max(settledMs, request.outcome().isDecided() ? request.endedMs() : NEVER);
          }
        }
      }
    }
    return settledMs;
  }
}
