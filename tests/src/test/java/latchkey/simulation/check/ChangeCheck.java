package latchkey.simulation.check;

import static latchkey.simulation.Invariant.P5_SAVED_IS_NEVER_LOST;
import static latchkey.simulation.Invariant.P5_SAVED_IS_ON_A_MAJORITY;
import static latchkey.simulation.Invariant.P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY;
import static latchkey.simulation.Invariant.P8_A_CHANGE_IS_ALL_OR_NOTHING;
import static latchkey.simulation.world.Outcome.NO_MAJORITY;
import static latchkey.simulation.world.Outcome.UNKNOWN_OUTCOME;

import java.util.function.Supplier;
import latchkey.directory.Saved;
import latchkey.feed.View;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;

/** P5 and P8. */
record ChangeCheck(World world, Truth truth, Tally tally) {
  /** Call it in the step in which a server says that the change is saved. */
  void onSaved(Change change) {
    long applied =
        world.directory().stream()
            .filter(member -> member.highestMarkIndex() >= change.index())
            .count();
    tally.check(P5_SAVED_IS_ON_A_MAJORITY, applied >= 2, () -> applied + " applied " + change);
  }

  static void inView(Change change, Server server, Tally tally) {
    View view = server.view();
    int canaries = Canaries.count(change, view);
    Supplier<String> evidence =
        () -> "%s at index %d has %d/2 of %s".formatted(server, view.index(), canaries, change);
    if (change.saved() == null) {
      boolean whole = canaries == 0 || (canaries == 2 && !change.isRefused());
      tally.check(P8_A_CHANGE_IS_ALL_OR_NOTHING, whole, evidence);
    } else if (view.index() >= change.index()) {
      tally.check(P5_SAVED_IS_NEVER_LOST, canaries == 2, evidence);
    } else {
      tally.check(P8_A_CHANGE_IS_ALL_OR_NOTHING, canaries == 0, evidence);
    }
  }

  void checkHistory() {
    for (Change change : world.history().changes) {
      world.servers().forEach(server -> inView(change, server, tally));
      change.attempts.forEach(attempt -> check(change, attempt));
    }
    world.history().closes.stream().filter(Close::isSaved).forEach(this::check);
  }

  private void check(Close close) {
    long savedMs = Long.MAX_VALUE;
    for (Attempt<Saved> attempt : close.attempts) {
      boolean agrees =
          attempt.outcome().isYes()
              ? attempt.value().index() == close.index()
              : !attempt.outcome().isDecided() || attempt.beganMs() <= savedMs;
      tally.check(P8_A_CHANGE_IS_ALL_OR_NOTHING, agrees, () -> "two outcomes for " + close);
      savedMs = attempt.outcome().isYes() ? Math.min(savedMs, attempt.endedMs()) : savedMs;
    }
  }

  private void check(Change change, Attempt<Saved> attempt) {
    if (attempt.outcome().isYes()) {
      boolean once = attempt.value().index() == change.index() && !change.isRefused();
      tally.check(P8_A_CHANGE_IS_ALL_OR_NOTHING, once, () -> "two outcomes for " + change);
    }
    if (change.saved() != null && change.saved().endedMs() < attempt.beganMs()) {
      boolean agrees = attempt.outcome().isYes() || !attempt.outcome().isDecided();
      tally.check(P8_A_CHANGE_IS_ALL_OR_NOTHING, agrees, () -> "a refusal after " + change);
    }
    if (truth.endedInACut(attempt)) {
      boolean isRetry = change.attempts.indexOf(attempt) > 0;
      tally.check(
          P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY,
          attempt.outcome() == NO_MAJORITY || (isRetry && attempt.outcome() == UNKNOWN_OUTCOME),
          () -> attempt + " in a cut, for " + change);
    }
  }
}
