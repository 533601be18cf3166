package latchkey.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import latchkey.model.Names;

/** Makes one {@link Tally} for a {@link Census}. For one thread. */
public final class Counter {
  /** What {@link #lineOf} gives for a user or a device that is not wanted. */
  public static final int UNWANTED = -1;

  private record Line(int user, int device) {}

  /** A group is its line, its command and its outcome, in so many bits each. */
  private static final int BITS = 21;

  private final Census census;
  private final Sifter sifter;
  private final Set<String> wantedUsers;
  private final Set<String> wantedDevices;
  private final Map<String, Integer> users = new LinkedHashMap<>();
  private final Map<String, Integer> devices = new LinkedHashMap<>();
  private final Map<String, Integer> commands = new LinkedHashMap<>();
  private final Map<String, Integer> outcomes = new LinkedHashMap<>();
  private final Map<Line, Integer> lines = new LinkedHashMap<>();
  private final LongStream.Builder records = LongStream.builder();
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
    assert (line | command | outcome) >>> BITS == 0;
    records.add(((long) line << (2 * BITS)) | ((long) command << BITS) | outcome);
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
    long[] all = records.build().toArray();
    Arrays.sort(all);
    int[] starts =
        IntStream.rangeClosed(0, all.length)
            .filter(i -> i == 0 || i == all.length || all[i] != all[i - 1])
            .toArray();
    int size = starts.length - 1;
    var groups = new long[Tally.NUMBERS * size];
    for (int at = 0; at < size; at++) {
      long group = all[starts[at]];
      Line line = byIndex.get((int) (group >>> (2 * BITS)));
      groups[at] = line.user();
      groups[size + at] = line.device();
      groups[2 * size + at] = (group >>> BITS) % (1 << BITS);
      groups[3 * size + at] = group % (1 << BITS);
      groups[4 * size + at] = (long) starts[at + 1] - starts[at];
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
