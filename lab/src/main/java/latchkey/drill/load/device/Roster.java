package latchkey.drill.load.device;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One thread's sessions that are running commands, for marks to choose their victims from. */
final class Roster {
  private final List<Script> scripts = new ArrayList<>();

  void add(Script script) {
    script.rosterSlot = scripts.size();
    scripts.add(script);
  }

  void remove(Script script) {
    Script last = scripts.removeLast();
    if (last != script) {
      last.rosterSlot = script.rosterSlot;
      scripts.set(script.rosterSlot, last);
    }
  }

  /** Up to this many that match, from a random place on. */
  List<Script> some(int most, Predicate<Script> wanted, RandomGenerator random) {
    var found = new ArrayList<Script>();
    int size = scripts.size();
    int from = size == 0 ? 0 : random.nextInt(size);
    for (int i = 0; i < size && found.size() < most; i++) {
      Script script = scripts.get((from + i) % size);
      if (wanted.test(script)) {
        found.add(script);
      }
    }
    return found;
  }
}
