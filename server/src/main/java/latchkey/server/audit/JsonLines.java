package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.LongSummaryStatistics;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;

/** The stored form of records: each {@link Drafts draft}, numbered, on a line. For one thread. */
final class JsonLines {
  /** Some records as they are stored, and where each one's line ends. */
  record Block(ByteBuffer bytes, int[] ends, Extent extent) {
    Batch batch() {
      return new Batch(
          extent, new String(bytes.array(), bytes.arrayOffset(), bytes.limit(), ISO_8859_1));
    }

    /** One record, without its newline. */
    ByteBuffer line(int index) {
      int start = index == 0 ? 0 : ends[index - 1];
      return bytes.slice(start, ends[index] - start - 1);
    }
  }

  /** A larger buffer, which only a backlog needs, is not kept. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private static final byte[] AFTER_NUMBER = "\"}\n".getBytes(ISO_8859_1);

  private static final class Buffer extends ByteArrayOutputStream {
    ByteBuffer contents() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }

  private final String server;

  /** The time of the start, so that runs sort, and some chance, since clocks can go back. */
  private final String run =
      Long.toString(
          System.currentTimeMillis() << 20 | new SecureRandom().nextInt(1 << 20),
          Character.MAX_RADIX);

  /** Takes the place of a draft's closing brace. */
  private final byte[] beforeNumber = (",\"run\":\"" + run + "\",\"seq\":\"").getBytes(ISO_8859_1);

  private long nextSeq = 1;
  private Buffer out = new Buffer();

  JsonLines(String server) {
    this.server = server;
  }

  /** The block is valid until the next call. */
  Block format(List<Entry> entries) {
    if (out.size() > MAX_KEPT_BYTES) {
      out = new Buffer();
    }
    out.reset();
    var ends = new int[entries.size()];
    long first = nextSeq;
    var times = new LongSummaryStatistics();
    for (int i = 0; i < ends.length; i++) {
      byte[] draft = entries.get(i).json().get();
      out.write(draft, 0, draft.length - 1);
      out.writeBytes(beforeNumber);
      out.writeBytes(Long.toString(nextSeq++).getBytes(ISO_8859_1));
      out.writeBytes(AFTER_NUMBER);
      ends[i] = out.size();
      times.accept(entries.get(i).wallMs());
    }
    var extent = new Extent(Ranges.of(server, run, first, nextSeq), times.getMin(), times.getMax());
    return new Block(out.contents(), ends, extent);
  }
}
