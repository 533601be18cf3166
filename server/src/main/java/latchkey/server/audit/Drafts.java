package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.function.Supplier;
import latchkey.model.Grammar;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * Writes a record as a JSON object that lacks only its number. It is masked, and in ASCII.
 * Everything else is escaped, so no user's text can start a line or steer a terminal. Any thread
 * may call it.
 */
final class Drafts {
  static final int FORMAT_VERSION = 1;

  /** A longer record is left to the log's loop, so that it holds up no command. */
  private static final int SHORT_CHARACTERS = 1024;

  private static final int OVERHEAD_BYTES = 256;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator("")
          .build();
  private static final DateTimeFormatter MILLISECONDS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** One thread's tools. */
  private static final class Pen {
    final ByteArrayOutputStream out = new ByteArrayOutputStream();
    final JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), out);
  }

  private record Time(long wallMs, String text) {}

  private static final ThreadLocal<Pen> PENS = ThreadLocal.withInitial(Pen::new);

  private final String server;
  private final Platforms platforms;
  private volatile Time lastTime = new Time(Long.MIN_VALUE, "");

  Drafts(String server, Platforms platforms) {
    this.server = server;
    this.platforms = platforms;
  }

  /**
   * A usual record is written at once, while its text is still in this CPU's cache.
   *
   * @param fields names and values in turn
   */
  Entry entry(long wallMs, String event, String[] fields, boolean vital) {
    long characters = 0;
    for (int i = 1; i < fields.length; i += 2) {
      characters += fields[i].length();
    }
    Supplier<byte[]> json;
    if (characters <= SHORT_CHARACTERS) {
      byte[] written = write(wallMs, event, fields);
      json = () -> written;
    } else {
      json = () -> write(wallMs, event, fields);
    }
    return new Entry(wallMs, event, json, OVERHEAD_BYTES + characters, vital);
  }

  String[] masked(String[] fields) {
    Supplier<Grammar> grammar = () -> platforms.of(deviceIn(fields));
    String[] masked = fields.clone();
    for (int i = 1; i < fields.length; i += 2) {
      masked[i] = fields[i].isEmpty() ? "" : Redaction.field(fields[i - 1], fields[i], grammar);
    }
    return masked;
  }

  /** RFC 3339, in UTC. */
  String time(long wallMs) {
    Time time = lastTime;
    if (time.wallMs() != wallMs) {
      time = new Time(wallMs, MILLISECONDS.format(Instant.ofEpochMilli(wallMs)));
      lastTime = time;
    }
    return time.text();
  }

  private byte[] write(long wallMs, String event, String[] fields) {
    Pen pen = PENS.get();
    try {
      write(wallMs, event, fields, pen.json);
    } catch (RuntimeException e) {
      PENS.remove(); // It is in the middle of an object.
      throw e;
    }
    // Jackson takes DEL for printable.
    byte[] bytes = pen.out.toString(US_ASCII).replace("\177", "\\u007F").getBytes(US_ASCII);
    pen.out.reset();
    return bytes;
  }

  private void write(long wallMs, String event, String[] fields, JsonGenerator json) {
    json.writeStartObject()
        .writeNumberProperty("v", FORMAT_VERSION)
        .writeStringProperty("time", time(wallMs))
        .writeStringProperty("server", server)
        .writeStringProperty("event", event);
    String[] masked = masked(fields);
    for (int i = 1; i < masked.length; i += 2) {
      if (!masked[i].isEmpty()) {
        json.writeStringProperty(masked[i - 1], masked[i]);
      }
    }
    json.writeEndObject().flush();
  }

  private static String deviceIn(String[] fields) {
    for (int i = 1; i < fields.length; i += 2) {
      if (fields[i - 1].equals("device")) {
        return fields[i];
      }
    }
    return "";
  }
}
