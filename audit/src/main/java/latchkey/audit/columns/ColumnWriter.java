package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import latchkey.audit.KeyFinder;
import latchkey.audit.Sifter;

/**
 * Turns stored lines into {@linkplain ColumnPage pages by column}. It takes each line to be a
 * record as a server writes it, and gives out a page only after it has read the same bytes back.
 * For one thread.
 */
public final class ColumnWriter implements AutoCloseable {
  /** Some line is not a record in the usual form, so its file has to stay as it is. */
  public static final class UnusualLineException extends IOException {
    private static final long serialVersionUID = 1;

    UnusualLineException() {
      super("it has a line that is not a record in the usual form");
    }
  }

  /** journal/audit-columns.md has what other sizes and levels give. */
  private static final int FULL_ROWS = Integer.getInteger("rows", 1 << 15);

  private static final int LEVEL = Integer.getInteger("level", 3);
  private static final int FULL_BYTES = 16 << 20;

  private final Sifter.Masking masking;
  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
  private final Dictionary[] columns =
      Stream.generate(Dictionary::new).limit(Column.COUNT).toArray(Dictionary[]::new);
  private final Envelope envelope = new Envelope();
  private final Bytes times = new Bytes();
  private final Bytes seqs = new Bytes();
  private final Bytes form = new Bytes();
  private final Bytes page = new Bytes();
  private final CRC32C sum = new CRC32C();
  private long lastTimeMs;
  private long lastSeq;
  private long plainBytes;
  private int rows;

  public ColumnWriter(Sifter.Masking masking) {
    this.masking = masking;
  }

  /** Takes whole lines, about a megabyte of them at most. */
  public void add(byte[] lines, int length) throws UnusualLineException {
    sum.update(lines, 0, length);
    plainBytes += length;
    try {
      for (int start = 0, end; start < length; start = end + 1) {
        end = Bytes.find(lines, '\n', start, length);
        addLine(lines, start, end);
      }
    } catch (IndexOutOfBoundsException | DateTimeException _) {
      throw new UnusualLineException();
    }
  }

  public boolean isEmpty() {
    return rows == 0;
  }

  public boolean isFull() {
    return rows >= FULL_ROWS
        || plainBytes >= FULL_BYTES
        || Arrays.stream(columns).anyMatch(it -> it.count() > 3 * Dictionary.MOST_PIECES / 4);
  }

  /** Gives the page, and names its keys. What is added next starts another. */
  public byte[] endPage(KeyFinder keys) throws UnusualLineException {
    byte[] bytes = encode();
    var printed = new CRC32C();
    try {
      var readBack = ColumnPage.of(bytes);
      readBack.printAll(printed::update);
      readBack.nameKeys(keys);
    } catch (IOException _) {
      throw new UnusualLineException();
    }
    if (printed.getValue() != sum.getValue()) {
      throw new UnusualLineException();
    }
    Arrays.stream(columns).forEach(Dictionary::clear);
    sum.reset();
    lastTimeMs = lastSeq = plainBytes = rows = times.length = seqs.length = 0;
    return bytes;
  }

  @Override
  public void close() {
    zstd.close();
  }

  private void addLine(byte[] text, int start, int newline) {
    long timeMs = envelope.timeMs(text, start);
    int end = Envelope.seqField(text, newline);
    long seq = Envelope.seq(text, end, newline);
    times.addSigned(timeMs - lastTimeMs);
    seqs.addSigned(seq - lastSeq);
    lastTimeMs = timeMs;
    lastSeq = seq;
    rows++;
    form.length = 0;
    int lineFrom = -1;
    for (int at = start + Envelope.START_BYTES, next; at < end; at = next) {
      int nameEnd = Bytes.find(text, '"', at + 2, newline);
      int value = nameEnd + "\":\"".length();
      next = endOfValue(text, value, newline) + 1;
      Column column = FieldNames.columnOf(text, at + 2, nameEnd);
      if (column == Column.LINE) {
        lineFrom = lineFrom < 0 ? at : lineFrom;
        continue;
      }
      if (lineFrom >= 0) {
        addPiece(Column.LINE, text, lineFrom, at);
        lineFrom = -1;
      }
      if (column == Column.FORM) {
        form.add(text, at, next);
      } else if (column == Column.OTHER) {
        addPiece(column, text, at, next);
      } else {
        form.add(text, at, value);
        addPiece(column, text, value, next - 1);
        form.add('"');
      }
    }
    if (lineFrom >= 0) {
      addPiece(Column.LINE, text, lineFrom, end);
    }
    columns[Column.FORM.number].add(form.array, 0, form.length);
  }

  private void addPiece(Column column, byte[] text, int from, int to) {
    form.add(column.number);
    columns[column.number].add(text, from, to);
  }

  private static int endOfValue(byte[] text, int value, int limit) {
    for (int quote = value - 1; ; ) {
      quote = Bytes.find(text, '"', quote + 1, limit);
      int escapes = quote;
      while (text[escapes - 1] == '\\') {
        escapes--;
      }
      if ((quote - escapes) % 2 == 0 || quote == limit) {
        return quote;
      }
    }
  }

  private byte[] encode() {
    var streams = new Bytes[Directory.STREAMS];
    streams[Directory.TIMES] = times;
    streams[Directory.SEQS] = seqs;
    streams[Directory.UNSETTLED] = unsettledCommands();
    for (Column column : Column.values()) {
      streams[column.pieces()] = columns[column.number].pieces;
      streams[column.lowBytes()] = columns[column.number].lowBytes;
      streams[column.highBytes()] = columns[column.number].highBytes;
    }
    var directory =
        new Directory(rows, masking.edition(), new int[streams.length], new int[streams.length]);
    page.length = Directory.BYTES;
    for (int i = 0; i < streams.length; i++) {
      int room = (int) Zstd.compressBound(streams[i].length);
      page.reserve(room);
      directory.plainBytes()[i] = streams[i].length;
      directory.storedBytes()[i] =
          zstd.compressByteArray(
              page.array, page.length, room, streams[i].array, 0, streams[i].length);
      page.length += directory.storedBytes()[i];
    }
    directory.encodeAtStartOf(page.array);
    return Arrays.copyOf(page.array, page.length);
  }

  private Bytes unsettledCommands() {
    Dictionary commands = columns[Column.COMMAND.number];
    var unsettled = new BitSet();
    for (int i = 0; masking.edition() != 0 && i < commands.count(); i++) {
      unsettled.set(
          i, masking.mayChange(commands.pieces.array, commands.start(i), commands.end(i)));
    }
    var bits = new Bytes();
    byte[] bytes = unsettled.toByteArray();
    bits.add(bytes, 0, bytes.length);
    return bits;
  }

  /**
   * Which column a field goes to, by the first eight letters of its name and whether more follow.
   */
  private static final class FieldNames {
    private static final int SLOTS = 256;
    private static final long[] KEYS = new long[SLOTS];
    private static final Column[] COLUMNS = new Column[SLOTS];

    static {
      put(Column.FORM, "server", "event", "record", "outcome", "protocol", "run");
      put(Column.LINE, "device", "user", "login_name", "port", "remote_address");
      put(Column.COMMAND, "command");
      put(Column.DETAILS, "details");
    }

    static Column columnOf(byte[] text, int from, int to) {
      long key = keyOf(text, from, to - from);
      return key != 0 && KEYS[slotOf(key)] == key ? COLUMNS[slotOf(key)] : Column.OTHER;
    }

    private static void put(Column column, String... names) {
      for (String name : names) {
        long key = keyOf(Arrays.copyOf(name.getBytes(ISO_8859_1), Long.BYTES), 0, name.length());
        assert KEYS[slotOf(key)] == 0 : name + " shares a slot";
        KEYS[slotOf(key)] = key;
        COLUMNS[slotOf(key)] = column;
      }
    }

    private static long keyOf(byte[] text, int from, int length) {
      long word = Bytes.word(text, from);
      return length > Long.BYTES ? -word : word & -1L >>> Long.SIZE - Byte.SIZE * length;
    }

    private static int slotOf(long key) {
      return (int) (key * 0x9e37_79b9_7f4a_7c15L >>> Long.SIZE - Byte.SIZE);
    }
  }
}
