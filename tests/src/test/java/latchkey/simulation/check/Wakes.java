package latchkey.simulation.check;

import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Outcome;

/** A server that has just woken may stop again, so it repeats a line's last denial unasked. */
record Wakes(Judge judge, Lines lines) {
  private static final long WAKE_MS = 70;
  private static final long LONG_STOP_MS = 1000;
  private static final Set<Outcome> BY_A_MARK =
      Set.of(Outcome.REVOKED, Outcome.LOCKED, Outcome.DEVICE_LOCKED);

  /** Whether this server may have seen a mark end this login or an earlier one, in those words. */
  boolean mayRepeat(Attempt<?> denial, Login login) {
    boolean dead = judge.revocations().mayKill(login.mint(), denial.endedMs());
    // A second stop holds the denial back.
    return LongStream.of(denial.beganMs(), denial.endedMs())
            .anyMatch(
                atMs -> judge.truth().hadJustWoken(denial.server(), atMs, WAKE_MS, LONG_STOP_MS))
        && lines
            .beside(login, denial)
            .filter(other -> other.firstSentMs() < login.firstSentMs() || (other == login && dead))
            .anyMatch(other -> requestsOf(other).anyMatch(it -> shows(it, other, denial)));
  }

  /** It refused that login so, or let it run and has had a mark on it since. */
  private boolean shows(Attempt<?> earlier, Login other, Attempt<?> denial) {
    return earlier.server() == denial.server()
        && earlier != denial
        && earlier.endedMs() <= denial.endedMs()
        && ((earlier.outcome() == denial.outcome() && denial.outcome() != Outcome.NO_LOGIN)
            || (earlier.outcome().isYes()
                && BY_A_MARK.contains(denial.outcome())
                && judge.revocations().mayKill(other.mint(), denial.endedMs())));
  }

  private static Stream<Attempt<?>> requestsOf(Login login) {
    return Stream.concat(
        login.copies.stream(),
        login.shells.stream()
            .flatMap(it -> Stream.concat(it.execs.stream(), it.commands.stream())));
  }
}
