package latchkey.simulation.check;

import static latchkey.simulation.world.Arrivals.NEVER;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import latchkey.simulation.world.Arrivals;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/**
 * Which logins of one shared line may be live, and which a stop record may end, by the table of
 * clues in docs/logins.md. A record counts as applied at any time from its sending to its arrival.
 */
final class SharedLine {
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  /** How long a server may go on permitting a line after a stop record. */
  private static final long CACHE_MS = 5000;

  /** How long a login may stay on its line after its expiry, where a record can still find it. */
  private static final long LISTED_MS = 60_000;

  /** How far elapsed time may miss if the shell's own login has just expired. */
  private static final long NEAR_MS = 10_000;

  /** A login that opened, or may have, between these times; and when its records arrived. */
  private record Login(Shell shell, long fromMs, long toMs, long startMs, long stopMs) {
    long stopSentMs() {
      return shell.stoppedMs();
    }

    boolean mayOpenIn(long earliestMs, long latestMs) {
      return fromMs <= latestMs && earliestMs <= toMs;
    }

    boolean mayStartIn(long earliestMs, long latestMs) {
      return startMs != NEVER && shell.startedMs() <= latestMs && earliestMs <= startMs;
    }

    boolean mayStopIn(long earliestMs, long latestMs) {
      return stopMs != NEVER && stopSentMs() <= latestMs && earliestMs <= stopMs;
    }
  }

  private final long lifetimeMs;
  private final List<Login> logins;

  /** Those whose start records can have been tied to no login but their own. */
  private final Set<Login> tied = new HashSet<>();

  SharedLine(List<Shell> shells, World world) {
    lifetimeMs = world.settings().loginLifetime().toMillis();
    logins = shells.stream().filter(SharedLine::mayHaveOpened).map(it -> login(it, world)).toList();
    logins.stream().filter(this::startedAlone).forEach(tied::add);
    while (tied.removeAll(matching(login -> tied.contains(login) && mayLoseItsTie(login)))) {}
  }

  /** Whether a command that was decided between these times can have found no live login. */
  boolean isSurelyOver(long fromMs, long toMs) {
    return logins.stream()
        .allMatch(
            login ->
                login.fromMs > toMs
                    || latestExpiryMs(login) < fromMs
                    || (login.stopMs < fromMs - CACHE_MS - SLACK_MS && endsItsOwn(login)));
  }

  /**
   * Whether another shell's stop may have cost this one its login. Until a login expires, the line
   * waits for as many stops as it has logins, and a wrong match costs nothing.
   */
  boolean mayHaveLostItsLogin(Shell shell, long byMs) {
    return anyOther(shell, other -> earliestExpiryMs(other) <= byMs)
        && matching(login -> login.shell == shell).stream()
            .anyMatch(
                own ->
                    anyOther(
                        shell, other -> other.stopSentMs() <= byMs && mayCutShort(other, own)));
  }

  /** Whether another shell's stop record came while this one was open. */
  boolean hasAnothersStop(Shell shell, long byMs) {
    return anyOther(shell, other -> other.mayStopIn(shell.firstSentMs(), byMs));
  }

  private boolean startedAlone(Login login) {
    return login.startMs < Math.min(login.stopSentMs(), earliestExpiryMs(login))
        && !anyOther(login.shell, other -> other.mayOpenIn(login.fromMs, login.startMs));
  }

  /**
   * A record that is not surely another login's may take this one before its start comes. A start
   * that finds no login at all puts every tie in doubt.
   */
  private boolean mayLoseItsTie(Login login) {
    long untilMs = Math.min(login.stopMs, listedUntilMs(login));
    return anyOther(
        login.shell,
        other ->
            other.mayStartIn(login.fromMs, login.startMs)
                || (!tied.contains(other)
                    && (other.mayStopIn(login.fromMs, login.startMs)
                        || other.mayStartIn(login.fromMs, untilMs))));
  }

  private boolean mayBeTaken(Login login) {
    return anyOther(login.shell, other -> mayEnd(other, login) || mayTie(other, login));
  }

  private boolean endsItsOwn(Login login) {
    return !mayBeTaken(login)
        && !anyOther(login.shell, other -> mayEnd(login, other) || mayPayFor(login, other));
  }

  /** A stop with no clue goes first to an expired login that has had none, however old. */
  private boolean mayPayFor(Login stopper, Login expired) {
    return !tied.contains(stopper)
        && !stopper.shell.accounting().givesElapsed()
        && earliestExpiryMs(expired) <= stopper.stopMs
        && stopper.stopSentMs() <= expired.stopMs;
  }

  private boolean mayTie(Login starter, Login login) {
    return !tied.contains(starter)
        && !tied.contains(login)
        && starter.mayStartIn(login.fromMs, listedUntilMs(login));
  }

  /** Stops with no clue take the oldest logins, which leaves each open shell one as late. */
  private boolean mayCutShort(Login stopper, Login victim) {
    return mayEnd(stopper, victim)
        && (stopper.shell.accounting().givesElapsed()
            || mayTie(stopper, victim)
            || mayTie(victim, stopper));
  }

  /** Whether one shell's stop record may end the other's login, by mistake or in a swap. */
  private boolean mayEnd(Login stopper, Login victim) {
    return mayMistake(stopper, victim)
        || (stopper.mayStopIn(victim.fromMs, listedUntilMs(victim))
            && (mayTie(victim, stopper)
                || (victim.stopSentMs() <= stopper.stopMs
                    && mayMistake(/* stopper= */ victim, /* login= */ stopper))));
  }

  /** Whether a stop record's own clue may lead to another shell's login. */
  private boolean mayMistake(Login stopper, Login login) {
    if (tied.contains(stopper)
        || tied.contains(login)
        || !stopper.mayStopIn(login.fromMs, listedUntilMs(login))) {
      return false;
    }
    if (mayTie(stopper, login)) {
      return true;
    }
    if (!stopper.shell.accounting().givesElapsed()) {
      return login.fromMs <= stopper.toMs;
    }
    // The shell seems to have begun this long after its login opened, at most.
    long errorMs =
        stopper.shell.startedMs() - stopper.fromMs + stopper.stopMs - stopper.stopSentMs();
    boolean justExpired =
        earliestExpiryMs(stopper) <= stopper.stopMs
            && stopper.stopSentMs() - stopper.shell.startedMs() < lifetimeMs;
    long reachMs = errorMs + Math.max(errorMs, justExpired ? NEAR_MS : 0);
    return login.mayOpenIn(stopper.fromMs - SLACK_MS, stopper.toMs + reachMs + SLACK_MS);
  }

  private long earliestExpiryMs(Login login) {
    return login.fromMs + lifetimeMs - SLACK_MS;
  }

  private long latestExpiryMs(Login login) {
    return login.toMs + lifetimeMs + SLACK_MS;
  }

  private long listedUntilMs(Login login) {
    return latestExpiryMs(login) + LISTED_MS;
  }

  private List<Login> matching(Predicate<Login> property) {
    return logins.stream().filter(property).toList();
  }

  private boolean anyOther(Shell shell, Predicate<Login> property) {
    return logins.stream().anyMatch(other -> other.shell != shell && property.test(other));
  }

  /** A refusal proves nothing once the receipt of an acceptance may be gone. */
  private static boolean mayHaveOpened(Shell shell) {
    var first = shell.firstDecided();
    return first == null
        || first.outcome().isYes()
        || first.endedMs() > shell.firstSentMs() + RedemptionCheck.RECEIPT_MS;
  }

  private static Login login(Shell shell, World world) {
    long toMs =
        shell.mint().attempt().endedMs() + world.settings().tokenLifetime().toMillis() + SLACK_MS;
    if (shell.firstDecided() != null) {
      toMs = Math.min(toMs, shell.firstDecided().endedMs());
    }
    Arrivals arrivals = world.arrivals();
    return new Login(
        shell, shell.firstSentMs(), toMs, arrivals.startMs(shell), arrivals.stopMs(shell));
  }
}
