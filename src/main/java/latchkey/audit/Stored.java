package latchkey.audit;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import latchkey.model.Names;
import org.jspecify.annotations.Nullable;

/**
 * One record as it is stored: a flat JSON object in ASCII, whose values are strings.
 *
 * <p>Every copy of every record is read here at least once, so fields are found without a JSON
 * parser. That is safe because a quote inside a value is always escaped: only a real field can look
 * like {@code ,"name":"}.
 *
 * @param run tells one start of the server from the others
 * @param seq counts from 1 in each run
 */
public record Stored(String json, long timeMs, String server, String run, long seq) {
  /** The fields that hold an id such as {@code token:SERIAL:PRINCIPAL:DEVICE}. */
  private static final List<String> IDS =
      List.of("sign_in", "key", "token", "subject", "invitation");

  private static final String START = "{\"v\":1,\"time\":\"";
  private static final String SERVER = "\",\"server\":\"";
  private static final String RUN = ",\"run\":\"";
  private static final String SEQ = "\",\"seq\":\"";
  private static final String END = "\"}";
  private static final int TIME_LENGTH = "2027-01-05T09:14:03.512Z".length();

  /** Null unless the line is a whole record with a number. */
  public static @Nullable Stored parse(String line) {
    int serverAt = START.length() + TIME_LENGTH + SERVER.length();
    int runAt = isRecord(line) ? line.lastIndexOf(RUN) : -1;
    int seqAt = runAt < 0 ? -1 : line.indexOf(SEQ, runAt);
    if (seqAt < 0 || !line.startsWith(SERVER, serverAt - SERVER.length())) {
      return null;
    }
    try {
      return new Stored(
          line,
          timeOf(line),
          line.substring(serverAt, line.indexOf('"', serverAt)),
          line.substring(runAt + RUN.length(), seqAt),
          Long.parseLong(line, seqAt + SEQ.length(), line.length() - END.length(), 10));
    } catch (NumberFormatException | DateTimeException | IndexOutOfBoundsException damaged) {
      return null;
    }
  }

  /** The records among these lines. */
  public static List<Stored> parseAll(String lines) {
    var records = new ArrayList<Stored>();
    for (int start = 0, end; (end = lines.indexOf('\n', start)) >= 0; start = end + 1) {
      Stored record = parse(lines.substring(start, end));
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  /** Whether the line is a record of a release that did not number them. */
  public static boolean lacksNumber(String line) {
    return isRecord(line) && line.lastIndexOf(RUN) < 0;
  }

  /** Gives a number to a line that {@linkplain #lacksNumber lacks one}. */
  public static String numbered(String line, String run, long seq) {
    return line.substring(0, line.length() - 1) + RUN + run + SEQ + seq + END;
  }

  public Place place() {
    return new Place(timeMs, server, run, seq);
  }

  /** The field's value with its JSON escapes left in, or nothing. */
  public String field(String name) {
    String lead = ",\"" + name + "\":\"";
    int start = json.indexOf(lead);
    return start < 0 ? "" : valueAt(start + lead.length());
  }

  /** Names the event, and each principal and device that the record is about. Some may repeat. */
  public void keys(Consumer<Key> keys) {
    for (int at = START.length() + TIME_LENGTH + 1; json.startsWith(",\"", at); ) {
      int nameEnd = json.indexOf("\":\"", at);
      if (nameEnd < 0) {
        return;
      }
      String value = valueAt(nameEnd + 3);
      keysOf(json.substring(at + 2, nameEnd), value, keys);
      at = nameEnd + 4 + value.length();
    }
  }

  Ranges.Range range() {
    return new Ranges.Range(server, run, seq, seq + 1);
  }

  private static void keysOf(String name, String value, Consumer<Key> keys) {
    switch (name) {
      case "event" -> keys.accept(new Key(Key.Kind.EVENT, value));
      case "device" -> keys.accept(new Key(Key.Kind.DEVICE, value));
      case "user", "principal" -> {
        int number = value.indexOf('+'); // alice+1 is one of alice's names
        keys.accept(
            new Key(Key.Kind.USER, Names.fold(number < 0 ? value : value.substring(0, number))));
      }
      default -> {
        if (IDS.contains(name)) {
          keysOfId(value.split(":", 5), keys);
        }
      }
    }
  }

  private static void keysOfId(String[] parts, Consumer<Key> keys) {
    if (parts.length == 2) {
      keysOf(parts[0], parts[1], keys);
    } else if (parts.length > 2) {
      keys.accept(new Key(Key.Kind.USER, parts[2]));
    }
    if (parts.length == 4) {
      keys.accept(new Key(Key.Kind.DEVICE, parts[3]));
    }
  }

  private String valueAt(int start) {
    int end = start;
    while (end < json.length() && json.charAt(end) != '"') {
      end += json.charAt(end) == '\\' ? 2 : 1;
    }
    return json.substring(start, Math.min(end, json.length()));
  }

  private static boolean isRecord(String line) {
    return line.startsWith(START) && line.endsWith(END);
  }

  private static long timeOf(String line) {
    var time =
        LocalDateTime.of(
            digits(line, 0, 4),
            digits(line, 5, 7),
            digits(line, 8, 10),
            digits(line, 11, 13),
            digits(line, 14, 16),
            digits(line, 17, 19));
    return 1000 * time.toEpochSecond(ZoneOffset.UTC) + digits(line, 20, 23);
  }

  private static int digits(String line, int from, int to) {
    return Integer.parseInt(line, START.length() + from, START.length() + to, 10);
  }
}
