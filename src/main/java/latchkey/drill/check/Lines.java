package latchkey.drill.check;

import java.util.HashMap;
import java.util.Map;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/** The lines of some of a history's devices. */
final class Lines {
  private final Run run;
  private final Map<Line.Key, Line> lines = new HashMap<>();

  Lines(Run run) {
    this.run = run;
  }

  Line of(Session session) {
    return lines.computeIfAbsent(Line.Key.of(run, session), key -> new Line(key.kind()));
  }

  void findBars() {
    lines.values().forEach(Line::findBars);
  }

  void clear() {
    lines.clear();
  }
}
