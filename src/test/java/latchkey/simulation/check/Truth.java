package latchkey.simulation.check;

import static latchkey.simulation.world.Outcome.NO_ANSWER;

import java.util.List;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Change;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** What no process can see: the conditions of every region, and which marks are due in it. */
final class Truth {
  /** P6: a connected region has this long after a change is saved. */
  private static final long DENY_MS = 2000;

  /** Every process is ready, and every path is open and of normal speed. */
  final Timeline peace = new Timeline();

  private final World world;
  private final List<Conditions> regions;

  Truth(World world) {
    this.world = world;
    regions = Region.ALL.stream().map(region -> new Conditions(world, region)).toList();
  }

  void sample() {
    regions.forEach(Conditions::sample);
    peace.set(world.scheduler().nowMs(), regions.stream().allMatch(Conditions::isAtPeace));
  }

  Conditions of(Region region) {
    return regions.get(region.number());
  }

  Conditions around(Attempt<?> attempt) {
    return of(attempt.server().region());
  }

  /** It was answered, though nothing that its region sent meanwhile can have been. */
  boolean endedInACut(Attempt<?> attempt) {
    int region = attempt.server().region().number();
    return attempt.outcome() != NO_ANSWER
        && !world.network().madeARoundTrip(region, attempt.beganMs(), attempt.endedMs());
  }

  /** The index that a server of the region must have reached to say yes at any of these times. */
  long dueIndex(Region region, long fromMs, long toMs) {
    long due = 0;
    if (of(region).connected.heldThroughout(fromMs - Conditions.HEAL_MS, toMs)) {
      for (Change change : world.history().changes) {
        var saved = change.saved();
        if (saved != null && saved.endedMs() + DENY_MS <= fromMs) {
          due = Math.max(due, saved.value().index());
        }
      }
    }
    return due;
  }

  /** The marks up to this index bind the answer: the server had them, or was due to. */
  long bindingIndex(Attempt<?> attempt, long decidedByMs) {
    Region region = attempt.server().region();
    return Math.max(attempt.markIndex(), dueIndex(region, attempt.beganMs(), decidedByMs));
  }
}
