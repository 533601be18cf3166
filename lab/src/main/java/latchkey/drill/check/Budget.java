package latchkey.drill.check;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/** From when a shard may have more logins than it remembers. Any shard may have had them all. */
final class Budget {
  private final long remembered;
  private final SortedMap<Long, Long> mintsBySecond = new TreeMap<>();
  private long fullUs;
  private boolean counted;

  Budget(Run run) {
    remembered = run.limits().rememberedShells();
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    mintsBySecond.merge(
        Math.floorDiv(session.mints().getLast().sentUs(), Times.SECOND), 1L, Long::sum);
  }

  long mayBeFullUs() {
    if (!counted) {
      fullUs = count();
      counted = true;
    }
    return fullUs;
  }

  private long count() {
    long mints = 0;
    for (Map.Entry<Long, Long> second : mintsBySecond.entrySet()) {
      mints += second.getValue();
      if (mints > remembered) {
        return second.getKey() * Times.SECOND;
      }
    }
    return Times.NEVER;
  }
}
