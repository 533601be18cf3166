package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Supplier;
import latchkey.model.commands.Grammar;
import latchkey.runtime.DeviceText;
import org.jspecify.annotations.Nullable;

/**
 * One record as a JSON object that lacks only its number and its end. It is masked, and in
 * printable ASCII. Everything else is escaped, so no user's text can start a line or steer a
 * terminal. One thread uses it, for one record after another.
 */
final class Draft implements Supplier<Grammar> {
  private static final String START = "{\"v\":1,\"time\":\"";
  private static final DateTimeFormatter UP_TO_MILLISECONDS =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final int TIME_LENGTH = "2027-01-05T09:14:03.512Z".length();
  private static final String HEX = "0123456789ABCDEF";

  /** An escape has a backslash, a letter and four digits. */
  private static final int MOST_BYTES_PER_CHAR = 6;

  private record Second(long number, String start) {}

  private static volatile Second lastSecond = new Second(Long.MIN_VALUE, "");

  private final String server;
  private final Platforms platforms;
  private byte[] text;
  private int length;
  private long wallMs;
  private String event = "";
  private @Nullable Grammar grammar;

  /** Where the value of the field {@code device} lies in the text. */
  private int deviceFrom;

  private int deviceTo;

  Draft(String server, Platforms platforms, int expectedBytes) {
    this.server = server;
    this.platforms = platforms;
    text = new byte[expectedBytes];
  }

  /** Without a grammar, that of the record's device is looked up if masking needs it. */
  void begin(long wallMs, String event, @Nullable Grammar grammar) {
    this.wallMs = wallMs;
    this.event = event;
    this.grammar = grammar;
    length = deviceFrom = deviceTo = 0;
    putPlain(startOf(Math.floorDiv(wallMs, 1000)));
    int ms = Math.floorMod(wallMs, 1000);
    reserve(5);
    put('0' + ms / 100);
    put('0' + ms / 10 % 10);
    put('0' + ms % 10);
    put('Z');
    put('"');
    word("server", server);
    word("event", event);
  }

  /** Adds a value without masking it. */
  void word(String name, String value) {
    if (!value.isEmpty()) {
      int from = openField(name);
      escape(value);
      closeField(name, from);
    }
  }

  /** Nearly every value needs no escape and no mask, which is seen once it is in place. */
  void field(String name, String value) {
    if (value.isEmpty()) {
      return;
    }
    int start = length;
    int from = openField(name);
    escape(value);
    if (length - from == value.length() && Redaction.isClean(name, text, from, length)) {
      closeField(name, from);
    } else {
      length = start;
      word(name, Redaction.field(name, value, this));
    }
  }

  void field(String name, byte[] bytes, int from, int to) {
    if (from == to) {
      return;
    }
    if (needNoEscape(bytes, from, to) && Redaction.isClean(name, bytes, from, to)) {
      int start = openField(name);
      reserve(to - from);
      System.arraycopy(bytes, from, text, length, to - from);
      length += to - from;
      closeField(name, start);
    } else {
      word(name, Redaction.field(name, DeviceText.of(bytes, from, to - from), this));
    }
  }

  /** The fields that were added since the record had this length, for {@link #repeat}. */
  byte[] copyFrom(int formerLength) {
    return Arrays.copyOfRange(text, formerLength, length);
  }

  void repeat(byte[] fields) {
    assert grammar != null : "the device is not looked for among these";
    reserve(fields.length);
    System.arraycopy(fields, 0, text, length, fields.length);
    length += fields.length;
  }

  /** The grammar by which this record's commands are masked. */
  @Override
  public Grammar get() {
    if (grammar == null) {
      grammar = platforms.of(new String(text, deviceFrom, deviceTo - deviceFrom, US_ASCII));
    }
    return grammar;
  }

  /** Only the first {@link #length} bytes count, and only until the next record begins. */
  byte[] text() {
    return text;
  }

  int length() {
    return length;
  }

  long wallMs() {
    return wallMs;
  }

  String event() {
    return event;
  }

  /** The time of the record that starts at this place, as RFC 3339 has it. */
  static String timeIn(byte[] lines, int start) {
    return new String(lines, start + START.length(), TIME_LENGTH, US_ASCII);
  }

  private static String startOf(long second) {
    Second last = lastSecond;
    if (last.number() != second) {
      last = new Second(second, START + UP_TO_MILLISECONDS.format(Instant.ofEpochSecond(second)));
      lastSecond = last;
    }
    return last.start();
  }

  /** Names are this program's own, and need no escape. Gives the place where the value starts. */
  private int openField(String name) {
    putPlain(",\"");
    putPlain(name);
    putPlain("\":\"");
    return length;
  }

  private void closeField(String name, int from) {
    if (name.equals("device")) {
      deviceFrom = from;
      deviceTo = length;
    }
    putPlain("\"");
  }

  private void escape(String value) {
    reserve(value.length());
    for (int at = 0; at < value.length(); at++) {
      char letter = value.charAt(at);
      if (needsNoEscape(letter)) {
        put(letter);
      } else {
        reserve(MOST_BYTES_PER_CHAR + value.length() - at);
        escape(letter);
      }
    }
  }

  private static boolean needNoEscape(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (!needsNoEscape(bytes[at])) {
        return false;
      }
    }
    return true;
  }

  private static boolean needsNoEscape(int letter) {
    return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\';
  }

  /** RFC 8259 §7. */
  private void escape(char letter) {
    put('\\');
    int common = "\"\\\b\f\n\r\t".indexOf(letter);
    if (common >= 0) {
      put("\"\\bfnrt".charAt(common));
      return;
    }
    put('u');
    for (int shift = 12; shift >= 0; shift -= 4) {
      put(HEX.charAt(letter >> shift & 0xf));
    }
  }

  @SuppressWarnings("deprecation") // It copies ASCII without making an array.
  private void putPlain(String ascii) {
    reserve(ascii.length());
    ascii.getBytes(0, ascii.length(), text, length);
    length += ascii.length();
  }

  private void put(int letter) {
    text[length++] = (byte) letter;
  }

  private void reserve(int bytes) {
    if (length + bytes > text.length) {
      text = Arrays.copyOf(text, Math.max(2 * text.length, length + bytes));
    }
  }
}
