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

  /** One that was issued during a restore is of either era, and of the new one if it works then. */
  Revocation onSignIn(Revocation known, String signIn, Span issued) {
    var revocation = known;
    for (var restore : all) {
      boolean isOld = issued.toUs() < restore.submittedUs();
      long provenUs = lastWorkedUs.getOrDefault(signIn, issued.fromUs());
      if (isOld || provenUs <= restore.savedUs()) {
        revocation = revocation.with(restore, isOld);
      }
    }
    return revocation;
  }

  /** Whether one may have ended the admin's sign-in, which is from before the run. */
  boolean mayHaveBegun(Span when) {
    return all.stream().anyMatch(restore -> restore.submittedUs() <= when.toUs());
  }

  /** Whether one may have spent the codes that are good from this time on. */
  boolean mayHaveSpent(long goodFromUs, Span when) {
    return all.stream()
        .anyMatch(it -> it.submittedUs() <= when.toUs() && goodFromUs <= it.savedUs());
  }
}
