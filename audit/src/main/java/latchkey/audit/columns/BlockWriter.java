package latchkey.audit.columns;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;
import latchkey.audit.Sifter;

/** Gathers the rows of one {@link Block} after another. */
final class BlockWriter {
  private final Dictionary[] columns =
      Arrays.stream(Column.values())
          .map(column -> new Dictionary(column != Column.DETAILS))
          .toArray(Dictionary[]::new);
  private final Bytes times = new Bytes();
  private final Bytes places = new Bytes();
  private final Bytes seqs = new Bytes();

  /** Of the lines as they were given, and their least and greatest time. */
  final CRC32C sum = new CRC32C();

  long oldestMs = Long.MAX_VALUE;
  long newestMs = Long.MIN_VALUE;
  private long lastTimeMs;
  private long lastPlace;
  private long lastSeqLessPlace;
  private int rows;

  /** {@code place} counts the rows before it in its whole page. */
  void add(Row row, byte[] text, int place) {
    times.addSigned(row.timeMs - lastTimeMs);
    places.addSigned(place - lastPlace);
    seqs.addSigned(row.seq - place - lastSeqLessPlace);
    lastTimeMs = row.timeMs;
    lastPlace = place;
    lastSeqLessPlace = row.seq - place;
    rows++;
    oldestMs = Math.min(oldestMs, row.timeMs);
    newestMs = Math.max(newestMs, row.timeMs);
    columns[Column.FORM.number].add(row.form.array, 0, row.form.length);
    for (int i = 0; i < row.pieces; i++) {
      columns[row.columns[i]].add(text, row.starts[i], row.ends[i]);
    }
  }

  boolean isFull() {
    for (Dictionary column : columns) {
      if (column.count() > Dictionary.MOST_PIECES / 2) {
        return true;
      }
    }
    return false;
  }

  /** What it would take with no compression, roughly. */
  long bytes() {
    long bytes = 0;
    for (Dictionary column : columns) {
      bytes += column.pieces.length;
    }
    return bytes;
  }

  /** Adds the block to the page. */
  void end(Bytes page, ZstdCompressCtx zstd, Sifter.Masking masking) {
    var streams = new Bytes[Directory.STREAMS];
    streams[Directory.TIMES] = times;
    streams[Directory.PLACES] = places;
    streams[Directory.SEQS] = seqs;
    streams[Directory.UNSETTLED] = unsettledCommands(masking);
    for (Column column : Column.values()) {
      streams[column.pieces()] = columns[column.number].pieces;
      streams[column.lowBytes()] = columns[column.number].lowBytes;
      streams[column.highBytes()] = columns[column.number].highBytes;
    }
    var directory =
        new Directory(rows, masking.edition(), new int[streams.length], new int[streams.length]);
    int start = page.length;
    page.length += Directory.BYTES;
    for (int i = 0; i < streams.length; i++) {
      int room = (int) Zstd.compressBound(streams[i].length);
      page.reserve(room);
      directory.plainBytes()[i] = streams[i].length;
      directory.storedBytes()[i] =
          zstd.compressByteArray(
              page.array, page.length, room, streams[i].array, 0, streams[i].length);
      page.length += directory.storedBytes()[i];
    }
    directory.encode(page.array, start);
  }

  /** Starts another block. */
  void clear() {
    sum.reset();
    oldestMs = Long.MAX_VALUE;
    newestMs = Long.MIN_VALUE;
    Arrays.stream(columns).forEach(Dictionary::clear);
    lastTimeMs = lastPlace = lastSeqLessPlace = 0;
    rows = times.length = places.length = seqs.length = 0;
  }

  private Bytes unsettledCommands(Sifter.Masking masking) {
    Dictionary commands = columns[Column.COMMAND.number];
    var unsettled = new BitSet();
    for (int i = 0; masking.edition() != 0 && i < commands.count(); i++) {
      if (masking.mayChange(commands.pieces.array, commands.start(i), commands.end(i))) {
        unsettled.set(i);
      }
    }
    var bits = new Bytes();
    byte[] bytes = unsettled.toByteArray();
    bits.add(bytes, 0, bytes.length);
    return bits;
  }
}
