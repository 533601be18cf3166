package latchkey.simulation.check;

import static latchkey.simulation.check.Evidence.acknowledgedMs;
import static latchkey.simulation.check.Evidence.firstSentMs;
import static latchkey.simulation.world.Shell.NEVER;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.simulation.world.LineKey;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/**
 * The logins that may have opened in one {@link LineKey}, and what was surely known of them when.
 */
final class LineHistory {
  private static final long SLACK_MS = Conditions.CLOCK_SLACK_MS;

  /** How long a server may go on permitting a line after a stop record. */
  private static final long CACHE_MS = 5000;

  /** Elapsed time tells two logins apart if they are this far apart, and it arrives in a second. */
  private static final long APART_MS = 5000;

  /** More than any run opens. */
  private static final int ENOUGH_SHELLS = 10_000;

  /** In the order in which they were first sent. */
  final List<Login> logins;

  private final Revocations revocations;
  private final long loginLifetimeMs;
  private final long tokenLifetimeMs;
  private final boolean isShortOfMemory;
  private final Map<Login, Long> accountedMs = new HashMap<>();
  private final Map<Login, Long> emptiedMs = new HashMap<>();

  /** By the logins that are left once some have logged out. */
  private final Map<List<Login>, Map<Login, Long>> rightsEndMs = new HashMap<>();

  LineHistory(List<Login> typed, World world, Revocations revocations) {
    this.revocations = revocations;
    loginLifetimeMs = world.settings().loginLifetime().toMillis();
    tokenLifetimeMs = world.settings().tokenLifetime().toMillis();
    isShortOfMemory = world.settings().rememberedShells() < ENOUGH_SHELLS;
    logins =
        typed.stream()
            .filter(Evidence::mayHaveOpened)
            .sorted(Comparator.comparingLong(Evidence::firstCountedMs))
            .toList();
    var evidence = new Evidence(world.history());
    logins.forEach(login -> accountedMs.put(login, evidence.accountedMs(login, logins)));
    var byRecordsMs = new HashMap<Login, Long>();
    logins.forEach(login -> byRecordsMs.put(login, evidence.byRecordsMs(login, logins)));
    for (Login login : logins) {
      emptiedMs.put(
          login,
          evidence.mayBeSetAside(login)
              ? Math.min(firstEmptyMs(login, byRecordsMs), evidence.forgottenMs(login))
              : firstEmptyMs(login, accountedMs));
    }
  }

  /** From when the line has surely forgotten this login. */
  long emptiedMs(Login login) {
    return emptiedMs.get(login);
  }

  /** A job's logout counts as the expiry of its logins. */
  long earliestEndMs(Login login) {
    return Math.min(earliestExpiryMs(login), revocations.logoutMs(login.mint().signIn()));
  }

  private long earliestExpiryMs(Login login) {
    return login.firstSentMs() + loginLifetimeMs - SLACK_MS;
  }

  /** Whether a store that is short of memory may have stopped following the login's shells. */
  boolean mayBeCoarsened(Login login, long byMs) {
    return mayBeCoarsenedIfOpen(login, Math.min(byMs, emptiedMs(login)));
  }

  /** The same for a copy of the line that no stop record reaches. */
  boolean mayBeCoarsenedIfOpen(Login login, long byMs) {
    return isShortOfMemory && earliestExpiryMs(login) <= byMs;
  }

  /**
   * Whether a command that was decided between these times, by the marks up to the index, can have
   * found no rights here.
   */
  boolean isSurelyOver(long fromMs, long toMs, long index) {
    List<Login> sent = logins.stream().filter(login -> login.firstSentMs() <= toMs).toList();
    boolean coarse =
        sent.stream()
            .filter(login -> mayBeCoarsened(login, toMs))
            .anyMatch(login -> startedMs(login) >= earliestExpiryMs(login));
    List<Login> left =
        logins.stream().filter(it -> !revocations.surelyLogOut(it.mint().signIn(), index)).toList();
    Map<Login, Long> endsMs = rightsEndMs.computeIfAbsent(left, _ -> new HashMap<>());
    return coarse
        ? sent.stream().filter(left::contains).allMatch(login -> latestExpiryMs(login) < fromMs)
        : sent.stream()
            .allMatch(
                login -> endsMs.computeIfAbsent(login, it -> lastRightsMs(it, left)) < fromMs);
  }

  /** Those that may have had rights between these times, if no stop record had ended any. */
  Stream<Login> unexpired(long fromMs, long toMs, long index) {
    return logins.stream()
        .filter(it -> it.firstSentMs() <= toMs && fromMs <= latestExpiryMs(it))
        .filter(it -> !revocations.surelyLogOut(it.mint().signIn(), index));
  }

  /** Whether a login that no mark up to the index kills may have had rights between these times. */
  boolean mayHaveALiveLogin(long fromMs, long toMs, long index) {
    return unexpired(fromMs, toMs, index)
        .filter(it -> !revocations.surelyKill(it.mint(), index))
        .anyMatch(it -> emptiedMs(it) >= fromMs - CACHE_MS - SLACK_MS);
  }

  boolean hasAStopBetween(long fromMs, long toMs) {
    return othersThan(null)
        .flatMap(shell -> shell.stops.stream())
        .anyMatch(stop -> fromMs <= stop.endedMs() && stop.sentMs() <= toMs);
  }

  /** Whether another shell's stop record was sent after this one's login, and by then. */
  boolean hasAnothersStop(Shell shell, long byMs) {
    return othersThan(shell)
        .flatMap(other -> other.stops.stream())
        .anyMatch(stop -> shell.login().firstSentMs() <= stop.endedMs() && stop.sentMs() <= byMs);
  }

  /**
   * A stop whose start is missing ends the rights of the shell that its elapsed time points to. If
   * it is late or the logins are close together, that may be this shell, which then has only the
   * rights of an older login.
   */
  boolean mayHaveLostItsRights(Shell shell, long byMs) {
    return mayBeTakenForAnother(shell, byMs) || mayLackItsOwnRights(shell, byMs);
  }

  /**
   * Anybody can cause a look-up, so on Linux only its start gives a further session rights. Without
   * one, a shell lasts only until another beside it stops or expires.
   */
  private boolean mayLackItsOwnRights(Shell shell, long byMs) {
    return shell.login().box().isLinux()
        && logins.stream()
            .flatMap(login -> login.shells.stream().skip(1))
            .anyMatch(further -> further.openedMs() <= byMs)
        && othersThan(shell).anyMatch(other -> mayHaveEnded(other, byMs))
        && (acknowledgedMs(shell.starts) >= byMs - 2 * SLACK_MS || hasATwinsRecord(shell, byMs));
  }

  private boolean mayHaveEnded(Shell shell, long byMs) {
    return Math.min(firstSentMs(shell.stops), earliestEndMs(shell.login())) <= byMs;
  }

  /**
   * Whether an earlier shell that nothing tells from this one has sent a record: a start, of which
   * this one's is a copy, or else a stop with no start yet, for which this one's is taken.
   */
  private boolean hasATwinsRecord(Shell shell, long byMs) {
    boolean timed = shell.login().box().habits().givesTimes();
    return othersThan(shell)
        .filter(other -> other.openedMs() <= acknowledgedMs(shell.starts))
        .filter(other -> other.task().equals(shell.task()))
        .filter(other -> mayAwaitItsStart(other, shell, byMs) || hasTheSameStart(other, shell))
        .anyMatch(other -> !timed || other.openedSeconds() == shell.openedSeconds());
  }

  private static boolean mayAwaitItsStart(Shell first, Shell second, long byMs) {
    return firstSentMs(first.stops) <= byMs
        && acknowledgedMs(first.starts)
            >= Math.max(firstSentMs(first.stops), firstSentMs(second.starts));
  }

  private static boolean hasTheSameStart(Shell first, Shell second) {
    return firstSentMs(first.starts) <= acknowledgedMs(second.starts)
        && first.login().caller().equals(second.login().caller());
  }

  private boolean mayBeTakenForAnother(Shell shell, long byMs) {
    return !shell.login().box().hasOwnPorts()
        && shell.login().box().habits().givesElapsed()
        && othersThan(shell)
            .filter(other -> firstSentMs(other.stops) <= byMs)
            .filter(other -> earliestEndMs(other.login()) <= byMs)
            .filter(other -> firstSentMs(other.stops) <= acknowledgedMs(other.starts))
            .filter(other -> firstSentMs(other.stops) <= acknowledgedMs(shell.starts))
            .anyMatch(other -> !pointsToItsOwnLogin(other));
  }

  private long firstEmptyMs(Login first, Map<Login, Long> endsMs) {
    long emptyMs = endsMs.get(first);
    for (Login login : logins) {
      if (Evidence.firstCountedMs(login) <= emptyMs) {
        emptyMs = Math.max(emptyMs, endsMs.get(login));
      }
    }
    return emptyMs;
  }

  /** A shell that is not yet accounted for may have the expiry of any login before its start. */
  private long lastRightsMs(Login login, List<Login> left) {
    long startedMs = startedMs(login);
    boolean startless = !login.box().habits().sendsStarts();
    boolean plain = startless && logins.stream().allMatch(other -> other.shells.size() == 1);
    long expiryMs =
        left.stream()
            .filter(
                other ->
                    other == login
                        || (other.firstSentMs()
                            <= (plain
                                ? (left.contains(login) ? 0 : login.firstSentMs())
                                : startedMs)))
            .mapToLong(this::latestExpiryMs)
            .max()
            .orElse(0);
    long endedMs = accountedMs.get(login);
    Shell first = login.shells.getFirst();
    if (plain && !login.box().hasOwnPorts() && pointsToItsOwnLogin(first)) {

      endedMs = Math.min(endedMs, acknowledgedMs(first.stops));
    }
    return endedMs == NEVER ? expiryMs : Math.min(expiryMs, endedMs + CACHE_MS + SLACK_MS);
  }

  /** When the last of its shells' start records had surely arrived, or NEVER. */
  private long startedMs(Login login) {
    return login.shells.stream()
        .mapToLong(shell -> acknowledgedMs(shell.starts))
        .max()
        .orElseThrow();
  }

  private boolean pointsToItsOwnLogin(Shell shell) {
    Login own = shell.login();
    return own.box().habits().givesElapsed()
        && Evidence.stopsInTime(shell)
        && logins.stream()
            .allMatch(
                other ->
                    other == own
                        || latestOpeningMs(other) + APART_MS < own.firstSentMs()
                        || shell.openedMs() + APART_MS < other.firstSentMs());
  }

  private long latestOpeningMs(Login login) {
    long tokenEndMs = login.mint().attempt().endedMs() + tokenLifetimeMs + SLACK_MS;
    var first = login.firstDecided();
    return first == null ? tokenEndMs : Math.min(tokenEndMs, first.endedMs());
  }

  private long latestExpiryMs(Login login) {
    return latestOpeningMs(login) + loginLifetimeMs + SLACK_MS;
  }

  private Stream<Shell> othersThan(Shell shell) {
    return logins.stream().flatMap(login -> login.shells.stream()).filter(other -> other != shell);
  }
}
