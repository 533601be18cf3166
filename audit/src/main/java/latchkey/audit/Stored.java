package latchkey.audit;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
  private static final String START = "{\"v\":1,\"time\":\"";
  private static final String SERVER = "\",\"server\":\"";
  private static final String RUN = ",\"run\":\"";
  private static final String SEQ = "\",\"seq\":\"";
  private static final String END = "\"}";
  private static final int TIME_LENGTH = "2027-01-05T09:14:03.512Z".length();

  /** Where the fields that follow the time start. */
  static final int FIELDS_AT = START.length() + TIME_LENGTH + 1;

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
    return field(json, name);
  }

  /** The same among some adjacent fields, each with its comma in front. */
  public static String field(String fields, String name) {
    String lead = ",\"" + name + "\":\"";
    int at = fields.indexOf(lead);
    int start = at + lead.length();
    return at < 0 ? "" : fields.substring(start, endOfValue(fields, start, fields.length()));
  }

  /** Names the event, and each principal and device that the record is about. Some may repeat. */
  public void keys(Consumer<Key> keys) {
    KeyFinder.telling(keys).scan(json);
  }

  Ranges.Range range() {
    return new Ranges.Range(server, run, seq, seq + 1);
  }

  /** The place of the first quote that is not escaped, or else {@code limit}. */
  public static int endOfValue(String text, int start, int limit) {
    for (int quote = start - 1; (quote = text.indexOf('"', quote + 1, limit)) >= 0; ) {
      int escapes = quote;
      while (escapes > start && text.charAt(escapes - 1) == '\\') {
        escapes--;
      }
      if ((quote - escapes) % 2 == 0) {
        return quote;
      }
    }
    return limit;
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
