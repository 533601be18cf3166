package latchkey.store;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Which of a line's concurrent logins an accounting record is about.
 *
 * <p>A match settles whose lifetime keeps the line open. It never lifts a bar, which waits for as
 * many stops as there are logins, so a wrong guess cannot revive a revoked shell.
 */
final class Matching {
  /** How much longer than its login a shell may seem to have run, through rounding and delay. */
  static final long ELAPSED_SLACK_MS = 10_000;

  /** How late a record may come, and so how far apart two logins that it confuses may open. */
  static final long LATEST_RECORD_MS = 60_000;

  private static final int MAX_RECENT = 128;

  private Matching() {}

  /** The logins whose start records may still come, or come again. */
  static List<Login> recent(List<Login> logins, long nowMs) {
    return logins.subList(Math.max(0, logins.size() - MAX_RECENT), logins.size()).stream()
        .filter(login -> nowMs - login.openedAtMs() <= LATEST_RECORD_MS)
        .toList();
  }

  static Optional<Login> named(List<Login> logins, String task) {
    return logins.stream()
        .filter(login -> !task.isEmpty() && login.task().equals(task))
        .findFirst();
  }

  /** The logins that are not known to be another shell's. None means that its own has ended. */
  static List<Login> possible(List<Login> logins, String task) {
    return logins.stream().filter(login -> task.isEmpty() || login.task().isEmpty()).toList();
  }

  /** The login that opened nearest to when the shell did, unless the shell is older than all. */
  static Optional<Login> byAge(List<Login> logins, long elapsedMs, long nowMs) {
    long beganAtMs = nowMs - elapsedMs;
    return logins.stream()
        .filter(login -> login.openedAtMs() <= beganAtMs + ELAPSED_SLACK_MS)
        .filter(login -> elapsedMs < login.expiresAtMs() - login.openedAtMs())
        .min(Comparator.comparingLong(login -> Math.abs(login.openedAtMs() - beganAtMs)));
  }
}
