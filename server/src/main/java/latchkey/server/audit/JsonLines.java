package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
  record Block(Batch batch, int[] ends) {
    /** One record, without its newline. */
    ByteBuffer line(int index) {
      int start = index == 0 ? 0 : ends[index - 1];
      return ByteBuffer.wrap(batch.lines().substring(start, ends[index] - 1).getBytes(ISO_8859_1));
    }
  }

  /** A larger buffer, which only a backlog needs, is not kept. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private final String server;

  /** The time of the start, so that runs sort, and some chance, since clocks can go back. */
  private final String run =
      Long.toString(
          System.currentTimeMillis() << 20 | new SecureRandom().nextInt(1 << 20),
          Character.MAX_RADIX);

  private final String beforeNumber = ",\"run\":\"" + run + "\",\"seq\":\"";

  private long nextSeq = 1;
  private StringBuilder out = new StringBuilder();

  JsonLines(String server) {
    this.server = server;
  }

  Block format(List<Entry> entries) {
    if (out.length() > MAX_KEPT_BYTES) {
      out = new StringBuilder();
    }
    out.setLength(0);
    var ends = new int[entries.size()];
    long first = nextSeq;
    var times = new LongSummaryStatistics();
    for (int i = 0; i < ends.length; i++) {
      out.append(entries.get(i).json().get())
          .append(beforeNumber)
          .append(nextSeq++)
          .append("\"}\n");
      ends[i] = out.length();
      times.accept(entries.get(i).wallMs());
    }
    var extent = new Extent(Ranges.of(server, run, first, nextSeq), times.getMin(), times.getMax());
    return new Block(new Batch(extent, out.toString()), ends);
  }
}
