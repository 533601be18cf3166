package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;
import latchkey.model.Grammar;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * The stored form of records: one JSON object a line, in ASCII. Everything else is escaped, so no
 * user's text can start a line or steer a terminal. For one thread.
 */
final class JsonLines {
  static final int FORMAT_VERSION = 1;

  /** Some records as they are stored, and where each one's line ends. */
  record Block(ByteBuffer bytes, List<Integer> ends, Extent extent) {
    Batch batch() {
      return new Batch(
          extent, new String(bytes.array(), bytes.arrayOffset(), bytes.limit(), ISO_8859_1));
    }

    /** One record, without its newline. */
    ByteBuffer line(int index) {
      int start = index == 0 ? 0 : ends.get(index - 1);
      return bytes.slice(start, ends.get(index) - start - 1);
    }
  }

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator("")
          .build();
  private static final DateTimeFormatter MILLISECONDS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** A larger buffer, which only a backlog needs, is not kept. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private static final class Buffer extends ByteArrayOutputStream {
    ByteBuffer contents() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }

  private final String server;
  private final Platforms platforms;

  /** The time of the start, so that runs sort, and some chance, since clocks can go back. */
  private final String run =
      Long.toString(
          System.currentTimeMillis() << 20 | new SecureRandom().nextInt(1 << 20),
          Character.MAX_RADIX);

  private long nextSeq = 1;
  private Buffer out = new Buffer();
  private long formattedMs = Long.MIN_VALUE;
  private String formatted = "";

  JsonLines(String server, Platforms platforms) {
    this.platforms = platforms;
    this.server = server;
  }

  /** The block is valid until the next call. */
  Block format(List<Entry> entries) {
    if (out.size() > MAX_KEPT_BYTES) {
      out = new Buffer();
    }
    out.reset();
    var ends = new ArrayList<Integer>(entries.size());
    long first = nextSeq;
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), out)) {
      for (Entry entry : entries) {
        write(entry, json);
        ends.add(out.size() + json.streamWriteOutputBuffered());
      }
    }
    var times = entries.stream().mapToLong(Entry::wallMs).summaryStatistics();
    var extent = new Extent(Ranges.of(server, run, first, nextSeq), times.getMin(), times.getMax());
    return new Block(out.contents(), ends, extent);
  }

  /** RFC 3339, in UTC. */
  String time(Entry entry) {
    if (entry.wallMs() != formattedMs) {
      formattedMs = entry.wallMs();
      formatted = MILLISECONDS.format(Instant.ofEpochMilli(formattedMs));
    }
    return formatted;
  }

  private void write(Entry entry, JsonGenerator json) {
    json.writeStartObject()
        .writeNumberProperty("v", FORMAT_VERSION)
        .writeStringProperty("time", time(entry))
        .writeStringProperty("server", server)
        .writeStringProperty("event", entry.event());
    String[] fields = entry.fields();
    Supplier<Grammar> grammar = () -> platforms.of(entry.device());
    for (int i = 1; i < fields.length; i += 2) {
      if (!fields[i].isEmpty()) {
        json.writeStringProperty(fields[i - 1], Redaction.field(fields[i - 1], fields[i], grammar));
      }
    }
    json.writeStringProperty("run", run).writeStringProperty("seq", Long.toString(nextSeq++));
    json.writeEndObject().writeRaw('\n');
  }
}
