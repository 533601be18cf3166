package latchkey.drill.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change;
import latchkey.drill.history.Session;

/**
 * The restores of a directory that had lost every disk. Each revokes all earlier sign-ins, as a
 * mark would that was submitted at the members' launch and saved once they were back.
 */
final class Restores {
  private final List<Submission> all;

  /** For each sign-in, the send of its last mint that got a token. */
  private final Map<String, Long> lastWorkedUs = new HashMap<>();

  Restores(Faults faults) {
    all =
        faults
            .directoryRestores()
            .map(
                it ->
                    new Submission(
                        -1, Change.Origin.STEADY, it.fromUs(), it.fromUs(), it.toUs(), 0))
            .toList();
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  Stream<Submission> stream() {
    return all.stream();
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    var mint = session.mints().getLast();
    if (mint.answer() == Answer.YES) {
      lastWorkedUs.merge(session.signIn(), mint.sentUs(), Math::max);
    }
  }

  /**
   * A job's that was issued during a restore is of either era, since its server may lag, and of the
   * new one if it works then. An engineer's comes from the directory, which has no such lag.
   */
  Revocation onSignIn(Revocation known, String signIn, Span issued, boolean byDirectory) {
    var revocation = known;
    for (var restore : all) {
      boolean isOld = issued.toUs() < restore.submittedUs();
      long provenUs = lastWorkedUs.getOrDefault(signIn, issued.fromUs());
      boolean mayBeOld =
          byDirectory ? issued.fromUs() < restore.submittedUs() : provenUs <= restore.savedUs();
      if (isOld || mayBeOld) {
        revocation = revocation.with(restore, isOld);
      }
    }
    return revocation;
  }

  /** The load's admin signs in once, before the run. */
  Revocation onTheAdmin() {
    var revocation = Revocation.NONE;
    for (var restore : all) {
      revocation = revocation.with(restore, true);
    }
    return revocation;
  }

  /** A restore spends each code that is good by then. This one is good from the given time. */
  Duty codeDuty(long goodFromUs, Span when) {
    Duty duty = new Duty.Permit();
    for (var restore : all) {
      if (restore.submittedUs() <= when.fromUs()
          && goodFromUs + Times.CLOCK_SLACK <= restore.submittedUs()) {
        return new Duty.Deny(Cause.SPENT, Check.P3, "a restore has spent the code's step");
      }
      if (restore.submittedUs() <= when.toUs()
          && goodFromUs - Times.CLOCK_SLACK <= restore.savedUs()) {
        duty = new Duty.Either(Cause.SPENT);
      }
    }
    return duty;
  }
}
