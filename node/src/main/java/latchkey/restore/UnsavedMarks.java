package latchkey.restore;

import static latchkey.restore.LaterRecords.field;
import static latchkey.restore.LaterRecords.number;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import latchkey.audit.Place;
import latchkey.model.Refusal;

/**
 * Finds the marks that the audit log does not show as saved, though their authors may rely on them.
 * A revocation is answered even if its result cannot be recorded, and a local lock is in no
 * directory until its region's cut heals.
 */
final class UnsavedMarks {
  private record Attempts(String request, String server) {}

  private final Map<Attempts, NavigableMap<Place, Map<String, String>>> asked = new HashMap<>();
  private final Map<Long, Map<String, String>> localLocks = new TreeMap<>();
  private final Set<String> savedRequests = new HashSet<>();
  private final Set<Long> settledLocks = new HashSet<>();

  /** A state that has an unlock also has whatever became of an earlier mark on its subject. */
  private final Map<String, Long> unlockedAtMs = new HashMap<>();

  /**
   * Takes a {@code mark}, a {@code change} of marks or a {@code local_lock}, and whether the
   * restored state lacks its index.
   */
  void add(Place place, Map<String, String> record, boolean isLost) {
    long localLock = number(field(record, "local_lock"));
    String request = LaterRecords.requestOf(record);
    if (record.containsKey("index")) {
      savedRequests.add(request);
      settledLocks.add(localLock);
      if (field(record, "kind").equals("unlock") && !isLost) {
        unlockedAtMs.merge(field(record, "subject"), place.timeMs(), Math::max);
      }
    } else if (localLock != 0) {
      localLocks.putIfAbsent(localLock, record);
    } else {
      asked
          .computeIfAbsent(new Attempts(request, place.server()), _ -> new TreeMap<>())
          .put(place, record);
    }
  }

  /** The records of those that were asked for in this period, and neither saved nor refused. */
  List<Map<String, String>> inDoubt(long sinceMs, long untilMs) {
    var marks = new TreeMap<Place, Map<String, String>>();
    asked.forEach(
        (attempts, records) -> {
          if (!savedRequests.contains(attempts.request())
              && !isARefusal(records.lastEntry().getValue())) {
            marks.putAll(records);
          }
        });
    return marks.entrySet().stream()
        .filter(it -> sinceMs <= it.getKey().timeMs() && it.getKey().timeMs() < untilMs)
        .filter(
            it ->
                it.getKey().timeMs()
                    >= unlockedAtMs.getOrDefault(field(it.getValue(), "subject"), 0L))
        .map(Map.Entry::getValue)
        .filter(it -> it.containsKey("subject"))
        .toList();
  }

  /** The records of those that were neither saved nor lifted, by their numbers. */
  Map<Long, Map<String, String>> localLocks() {
    var standing = new TreeMap<>(localLocks);
    standing.keySet().removeAll(settledLocks);
    return standing;
  }

  private static boolean isARefusal(Map<String, String> record) {
    return field(record, "event").equals("change")
        && !field(record, "outcome").equals(Refusal.UNKNOWN_OUTCOME.code());
  }
}
