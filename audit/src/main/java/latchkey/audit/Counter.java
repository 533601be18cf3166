package latchkey.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.model.Names;

/** Makes one {@link Tally} for a {@link Census}. For one thread. */
public final class Counter {
  /** What {@link #lineOf} gives for a user or a device that is not wanted. */
  public static final int UNWANTED = -1;

  private record Line(int user, int device) {}

  private record Group(int line, int command, int outcome) {}

  private final Census census;
  private final Sifter sifter;
  private final Set<String> wantedUsers;
  private final Set<String> wantedDevices;
  private final Map<String, Integer> users = new LinkedHashMap<>();
  private final Map<String, Integer> devices = new LinkedHashMap<>();
  private final Map<String, Integer> commands = new LinkedHashMap<>();
  private final Map<String, Integer> outcomes = new LinkedHashMap<>();
  private final Map<Line, Integer> lines = new LinkedHashMap<>();
  private final Map<Group, int[]> counts = new LinkedHashMap<>();
  private long oldestMs = Long.MAX_VALUE;
  private long newestMs = Long.MIN_VALUE;

  public Counter(Census census, Sifter.Masking masking) {
    this.census = census;
    sifter = new Sifter(census.asSearch(), masking);
    wantedUsers = Set.copyOf(census.users());
    wantedDevices = Set.copyOf(census.devices());
  }

  public Census census() {
    return census;
  }

  public Sifter sifter() {
    return sifter;
  }

  /** Counts it, if the census takes it. */
  public void add(Stored record) {
    String json = record.json();
    String command = record.field("command");
    if (command.isEmpty()
        || !census.asSearch().spans(record)
        || (sifter.hasPattern()
            && !sifter.passes(json.getBytes(ISO_8859_1), json, 0, json.length()))) {
      return;
    }
    int line = lineOf(json);
    if (line != UNWANTED) {
      add(line, commandOf(command), outcomeOf(record.field("outcome")), record.timeMs());
    }
  }

  /** Counts a record by what the three methods below gave for it. */
  public void add(int line, int command, int outcome, long timeMs) {
    counts.computeIfAbsent(new Group(line, command, outcome), _ -> new int[1])[0]++;
    oldestMs = Math.min(oldestMs, timeMs);
    newestMs = Math.max(newestMs, timeMs);
  }

  /** A number for the user and the device among these fields, or {@link #UNWANTED}. */
  public int lineOf(String fields) {
    String name = Stored.field(fields, "user");
    String user = Names.fold(name.contains("+") ? name.substring(0, name.indexOf('+')) : name);
    String device = Stored.field(fields, "device");
    boolean isWanted =
        (wantedUsers.isEmpty() || wantedUsers.contains(user))
            && (wantedDevices.isEmpty() || wantedDevices.contains(device));
    return isWanted
        ? indexIn(lines, new Line(indexIn(users, user), indexIn(devices, device)))
        : UNWANTED;
  }

  public int commandOf(String command) {
    return indexIn(commands, command);
  }

  public int outcomeOf(String outcome) {
    return indexIn(outcomes, outcome);
  }

  public Counted end(Ranges done) {
    List<Line> byIndex = List.copyOf(lines.keySet());
    int size = counts.size();
    var groups = new long[Tally.NUMBERS * size];
    int at = 0;
    for (Map.Entry<Group, int[]> each : counts.entrySet()) {
      Group group = each.getKey();
      groups[at] = byIndex.get(group.line()).user();
      groups[size + at] = byIndex.get(group.line()).device();
      groups[2 * size + at] = group.command();
      groups[3 * size + at] = group.outcome();
      groups[4 * size + at++] = each.getValue()[0];
    }
    var tally =
        new Tally(
            List.copyOf(users.keySet()),
            List.copyOf(devices.keySet()),
            List.copyOf(commands.keySet()),
            List.copyOf(outcomes.keySet()),
            groups,
            oldestMs,
            newestMs);
    return new Counted(done, tally.compressed());
  }

  private static <T> int indexIn(Map<T, Integer> known, T value) {
    Integer index = known.putIfAbsent(value, known.size());
    return index == null ? known.size() - 1 : index;
  }
}
