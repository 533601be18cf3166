package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;

/** How every stored line starts and ends: with its time, and with its number. For one thread. */
final class Envelope {
  private static final String START = "{\"v\":1,\"time\":\"";
  private static final DateTimeFormatter SECONDS =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final int MILLIS_AT = START.length() + "2027-01-05T09:14:03.".length();
  private static final byte[] SEQ = ",\"seq\":\"".getBytes(ISO_8859_1);
  private static final byte[] END = "\"}\n".getBytes(ISO_8859_1);

  static final int START_BYTES = MILLIS_AT + "512Z\"".length();

  private long second = Long.MIN_VALUE;

  /** The start of a line of that second. */
  private byte[] start = new byte[START_BYTES];

  long timeMs(byte[] text, int line) {
    if (!Arrays.equals(start, 0, MILLIS_AT, text, line, line + MILLIS_AT)) {
      var time = new String(text, line + START.length(), MILLIS_AT - START.length(), ISO_8859_1);
      turnTo(SECONDS.parse(time, Instant::from).getEpochSecond());
    }
    return 1000 * second + number(text, line + MILLIS_AT, line + MILLIS_AT + 3);
  }

  /** Where the field {@code seq} starts, in the line with this newline. */
  static int seqField(byte[] text, int newline) {
    int digits = digitsEnd(newline);
    while (text[digits - 1] != '"') {
      digits--;
    }
    return digits - SEQ.length;
  }

  static long seq(byte[] text, int field, int newline) {
    return number(text, field + SEQ.length, digitsEnd(newline));
  }

  void printStart(long timeMs, Bytes out) {
    if (Math.floorDiv(timeMs, 1000) != second) {
      turnTo(Math.floorDiv(timeMs, 1000));
    }
    int millis = Math.floorMod(timeMs, 1000);
    start[MILLIS_AT] = (byte) ('0' + millis / 100);
    start[MILLIS_AT + 1] = (byte) ('0' + millis / 10 % 10);
    start[MILLIS_AT + 2] = (byte) ('0' + millis % 10);
    out.add(start, 0, START_BYTES);
  }

  static void printEnd(long seq, Bytes out) {
    out.add(SEQ, 0, SEQ.length);
    out.addDecimal(seq);
    out.add(END, 0, END.length);
  }

  private void turnTo(long newSecond) {
    second = newSecond;
    start = (START + SECONDS.format(Instant.ofEpochSecond(second)) + "000Z\"").getBytes(ISO_8859_1);
  }

  private static int digitsEnd(int newline) {
    return newline + 1 - END.length;
  }

  private static long number(byte[] text, int from, int to) {
    long number = 0;
    for (int at = from; at < to; at++) {
      number = 10 * number + text[at] - '0';
    }
    return number;
  }
}
