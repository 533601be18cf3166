package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;
import org.jspecify.annotations.Nullable;

/** The stored form of records: each {@link Draft}, numbered, on a line. For one thread. */
final class JsonLines implements Tray.Reader {
  /** A larger buffer, which only a backlog needs, is not kept. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private static final byte[] END = "\"}\n".getBytes(ISO_8859_1);
  private static final int MOST_DIGITS = 19;

  private final String server;
  private final @Nullable Syslog syslog;

  /** The time of the start, so that runs sort, and some chance, since clocks can go back. */
  private final String run =
      Long.toString(
          System.currentTimeMillis() << 20 | new SecureRandom().nextInt(1 << 20),
          Character.MAX_RADIX);

  private final byte[] beforeNumber = (",\"run\":\"" + run + "\",\"seq\":\"").getBytes(ISO_8859_1);
  private long nextSeq = 1;
  private byte[] out = {};
  private int length;
  private long oldestMs;
  private long newestMs;

  /** {@code syslog} gets each line as it is made, and so has those that failing disks lose. */
  JsonLines(String server, @Nullable Syslog syslog) {
    this.server = server;
    this.syslog = syslog;
  }

  String run() {
    return run;
  }

  Batch format(List<Tray> trays) {
    out = out.length > MAX_KEPT_BYTES ? new byte[0] : out;
    length = 0;
    oldestMs = Long.MAX_VALUE;
    newestMs = Long.MIN_VALUE;
    long first = nextSeq;
    trays.forEach(tray -> tray.read(this));
    var extent = new Extent(Ranges.of(server, run, first, nextSeq), oldestMs, newestMs);
    return new Batch(extent, new String(out, 0, length, ISO_8859_1));
  }

  @Override
  public void read(long wallMs, String event, byte[] text, int from, int to) {
    int start = length;
    int most = start + to - from + beforeNumber.length + MOST_DIGITS + END.length;
    if (most > out.length) {
      out = Arrays.copyOf(out, Math.max(most, 2 * out.length));
    }
    put(text, from, to);
    put(beforeNumber, 0, beforeNumber.length);
    putNumber(nextSeq++);
    put(END, 0, END.length);
    oldestMs = Math.min(oldestMs, wallMs);
    newestMs = Math.max(newestMs, wallMs);
    if (syslog != null) {
      syslog.send(Draft.timeIn(out, start), event, ByteBuffer.wrap(out, start, length - 1 - start));
    }
  }

  private void put(byte[] bytes, int from, int to) {
    System.arraycopy(bytes, from, out, length, to - from);
    length += to - from;
  }

  private void putNumber(long number) {
    for (long rest = number; rest > 0; rest /= 10) {
      length++;
    }
    int at = length;
    for (long rest = number; rest > 0; rest /= 10) {
      out[--at] = (byte) ('0' + rest % 10);
    }
  }
}
