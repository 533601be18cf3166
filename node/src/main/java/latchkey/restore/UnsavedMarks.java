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
  /**
   * A local lock, with its earliest record that is in no doubt, if it has one.
   *
   * @param wasOffered its region has asked the directory to save it
   */
  record Local(long number, long timeMs, Map<String, String> record, boolean wasOffered) {
    String subject() {
      return field(record, "subject");
    }

    /** Its witness never said that it had taken it. */
    boolean isInDoubt() {
      return !wasOffered && field(record, "basis").equals("0");
    }

    private Local with(Local other) {
      Local first = other.timeMs < timeMs ? other : this;
      Local sure = first.isInDoubt() ? (isInDoubt() ? other : this) : first;
      return new Local(number, first.timeMs, sure.record, wasOffered || other.wasOffered);
    }
  }

  private record Attempts(String request, String server) {}

  private final Map<Attempts, NavigableMap<Place, Map<String, String>>> asked = new HashMap<>();
  private final Map<Long, Local> localLocks = new TreeMap<>();
  private final Set<String> savedRequests = new HashSet<>();
  private final Set<Long> settledLocks = new HashSet<>();

  /** A state that has an unlock also has whatever became of an earlier mark on its subject. */
  private final Map<String, Long> unlockedAtMs = new HashMap<>();

  private final Map<String, Long> unlockedAtIndex = new HashMap<>();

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
        unlockedAtIndex.merge(field(record, "subject"), number(field(record, "index")), Math::max);
      }
    } else if (localLock != 0) {
      boolean isOffered = field(record, "event").equals("mark");
      localLocks.merge(
          localLock, new Local(localLock, place.timeMs(), record, isOffered), Local::with);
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
        .filter(it -> !wasUnlockedSince(field(it.getValue(), "subject"), it.getKey().timeMs()))
        .map(Map.Entry::getValue)
        .filter(it -> it.containsKey("subject"))
        .toList();
  }

  /** Those that no record shows as saved or lifted. */
  List<Local> localLocks() {
    return localLocks.values().stream().filter(it -> !settledLocks.contains(it.number())).toList();
  }

  /** By an unlock that was not lost. */
  boolean wasUnlockedSince(String subject, long timeMs) {
    return unlockedAtMs.getOrDefault(subject, 0L) > timeMs;
  }

  boolean wasUnlockedAfter(String subject, long index) {
    return unlockedAtIndex.getOrDefault(subject, 0L) > index;
  }

  private static boolean isARefusal(Map<String, String> record) {
    return field(record, "event").equals("change")
        && !field(record, "outcome").equals(Refusal.UNKNOWN_OUTCOME.code());
  }
}
