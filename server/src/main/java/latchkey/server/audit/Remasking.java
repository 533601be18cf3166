package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.proof.Checkpoint;
import latchkey.model.commands.Grammar;
import latchkey.wire.Release;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Masks stored records on their way out, by today's rules. Release 0.1.0 masked no secret in a
 * command, and any release may have missed a form that a later one knows. Files are never
 * rewritten.
 */
public final class Remasking {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  /** A quote inside a value is always escaped, so only a real field has these. */
  private static final String BEFORE_NAME = ",\"";

  private static final String BEFORE_VALUE = "\":\"";

  /** These say which record it is, and hold no user's text. */
  private static final Set<String> OWN = Set.of("time", "server", "event", "run", "seq");

  private static final Pattern DEVICE = Pattern.compile(",\"device\":\"([^\"]*+)");

  private static final Grammar EVERY_TRAIT =
      new Grammar(List.of(Grammar.Trait.values()), List.of(), List.of(), List.of());

  /** What a store member sifts searches by. Each release may mask more than the one before. */
  public static final Sifter.Masking OF_COMMANDS =
      new Sifter.Masking() {
        @Override
        public boolean mayChange(byte[] command, int from, int to) {
          return mayChangeCommand(command, from, to);
        }

        @Override
        public int edition() {
          return Release.NAME.hashCode();
        }
      };

  private final Platforms platforms;

  public Remasking(Platforms platforms) {
    this.platforms = platforms;
  }

  /** The same records, under the same numbers. */
  public Batch apply(Batch batch) {
    String lines = batch.lines();
    byte[] ascii = lines.getBytes(ISO_8859_1);
    var changed = new StringBuilder(0);
    int copied = 0;
    for (int start = 0, end; (end = lines.indexOf('\n', start)) >= 0; start = end + 1) {
      if (!isClean(lines, ascii, start, end)) {
        changed.append(lines, copied, start).append(maskEachField(lines.substring(start, end)));
        copied = end;
      }
    }
    return copied == 0 ? batch : new Batch(batch.extent(), changed.append(lines, copied, lines.length()).toString());
  }

  /** Whether this would mask more of a stored command, on some platform. It has no escapes. */
  public static boolean mayChangeCommand(byte[] command, int from, int to) {
    if (Redaction.isClean("command", command, from, to)) {
      return false;
    }
    var text = new String(command, from, to - from, US_ASCII);
    return Stream.of(Platforms.UNKNOWN, EVERY_TRAIT)
        .anyMatch(grammar -> !Redaction.field("command", text, () -> grammar).equals(text));
  }

  /** A record with nothing to mask keeps its bytes. */
  public String apply(String record) {
    return isClean(record, record.getBytes(ISO_8859_1), 0, record.length()) ? record : maskEachField(record);
  }

  /** True of most records. A value with an escape is left to {@link #maskEachField}. */
  private static boolean isClean(String text, byte[] ascii, int start, int end) {
    if (text.indexOf('\\', start, end) >= 0 ) {
      return false;
    }
    int at = text.indexOf(',', start, end);
    while (at >= 0 && text.startsWith(BEFORE_NAME, at)) {
      int name = at + BEFORE_NAME.length();
      int nameEnd = text.indexOf('"', name, end);
      int value = nameEnd + BEFORE_VALUE.length();
      int valueEnd = nameEnd >= 0 && text.startsWith(BEFORE_VALUE, nameEnd) ? text.indexOf('"', value, end) : -1;
      if (valueEnd < 0 || !isAscii(ascii, value, valueEnd) || !Redaction.isClean(text.substring(name, nameEnd), ascii, value, valueEnd)) {
        return false;
      }
      at = valueEnd + 1;
    }
    return at == end - 1;
  }

  private static boolean isAscii(byte[] text, int from, int to) {
    int bits = 0;
    for (int at = from; at < to; at++) {
      bits |= text[at];
    }
    return bits >= 0;
  }

  private String maskEachField(String record) { Supplier<Grammar> grammar = () -> grammarOf(record);
    var changed = new StringBuilder(0);
    int copied = 0;
    for (int at = 0; (at = record.indexOf(BEFORE_NAME, at)) >= 0; ) {
      int name = at + BEFORE_NAME.length();
      int nameEnd = endOfName(record, name);
      at = nameEnd;
      if (nameEnd == name || !record.startsWith(BEFORE_VALUE, nameEnd)) {
        continue;
      }
      int value = nameEnd + BEFORE_VALUE.length();
      at = Stored.endOfValue(record, value, record.length());
      if (at < record.length()) {
        String quoted = record.substring(value - 1, ++at);
        String masked = masked(record.substring(name, nameEnd), quoted, grammar);
        if (!masked.equals(quoted)) {
          changed.append(record, copied, value - 1).append(masked);
          copied = at;
        }
      }
    }
    return copied == 0 ? record : changed.append(record, copied, record.length()).toString();
  }

  private static int endOfName(String record, int start) {
    int end = start;
    while (end < record.length()
        && (record.charAt(end) == '_' || Character.isLetterOrDigit(record.charAt(end)))) {
      end++;
    }
    return end;
  }

  private Grammar grammarOf(String record) {
    Matcher device = DEVICE.matcher(record);
    return device.find() ? platforms.of(device.group(1)) : Platforms.UNKNOWN;
  }

  private static String masked(String name, String quoted, Supplier<Grammar> grammar) {
    if (OWN.contains(name) || Checkpoint.FIELDS.contains(name)) {
      return quoted;
    }
    try {
      String value = valueOf(quoted);
      String masked = Redaction.field(name, value, grammar);
      return masked.equals(value) ? quoted : JSON.writeValueAsString(masked);
    } catch (JacksonException damaged) {
      return "\"[damaged]\"";
    }
  }

  private static String valueOf(String quoted) {
    return quoted.indexOf('\\') < 0
        ? quoted.substring(1, quoted.length() - 1)
        : JSON.readValue(quoted, String.class);
  }
}
