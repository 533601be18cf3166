package latchkey.audit;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Records as servers write them. */
public final class Records {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Records() {}

  /** {@code fields} is JSON that starts with the event. */
  public static String unnumbered(String server, long timeMs, String fields) {
    String time = TIME.format(Instant.ofEpochMilli(timeMs));
    return "{\"v\":1,\"time\":\"" + time + "\",\"server\":\"" + server + "\"," + fields + "}";
  }

  public static Stored of(String server, String run, long seq, long timeMs, String fields) {
    return Stored.parse(Stored.numbered(unnumbered(server, timeMs, fields), run, seq));
  }

  public static String command(String user, String device) {
    return "\"event\":\"account\",\"device\":\"" + device + "\",\"user\":\"" + user + '"';
  }
}
