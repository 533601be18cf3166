package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import latchkey.audit.DamagedException;
import latchkey.audit.KeyFinder;
import org.jspecify.annotations.Nullable;

/**
 * Some thousands of a page's records, cut into {@linkplain Column columns}. It decompresses each
 * stream when that is first needed. For one thread.
 */
final class Block {
  private static final ThreadLocal<ZstdDecompressCtx> ZSTD =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private final byte[] stored;
  private final Directory directory;
  private final @Nullable Pieces[] pieces = new Pieces[Column.COUNT];
  private final char[] @Nullable [] indexes = new char[Column.COUNT][];
  private Form @Nullable [] forms;
  private long @Nullable [] times;
  private long @Nullable [] places;
  private long @Nullable [] seqs;

  Block(byte[] stored) throws DamagedException {
    this.stored = stored;
    directory = Directory.decode(Arrays.copyOf(stored, Directory.BYTES));
    if (directory.offsetOf(Directory.STREAMS) != stored.length) {
      throw new DamagedException("a block's streams do not fill it");
    }
  }

  int rows() {
    return directory.rows();
  }

  /** Lets go of all that has been decompressed. */
  void shed() {
    Arrays.fill(pieces, null);
    Arrays.fill(indexes, null);
    forms = null;
    times = places = seqs = null;
  }

  /** Throws if any stream's checksum is wrong. */
  void check() throws IOException {
    for (int stream = 0; stream < Directory.STREAMS; stream++) {
      stream(stream);
    }
  }

  /** Names every key of every row. */
  void nameKeys(KeyFinder keys) throws IOException {
    for (Form form : forms()) {
      keys.scanFields(form.fields(), 0, form.fields().length());
    }
    for (Column column : new Column[] {Column.LINE, Column.OTHER}) {
      Pieces all = pieces(column);
      var text = new String(all.text, ISO_8859_1);
      for (int i = 0; i < all.count(); i++) {
        keys.scanFields(text, all.start(i), all.end(i));
      }
    }
  }

  BitSet everyRow() {
    var all = new BitSet(rows());
    all.set(0, rows());
    return all;
  }

  /** The rows that have any of these distinct pieces. */
  BitSet rowsWith(Column column, BitSet wanted) throws IOException {
    var found = new BitSet();
    if (wanted.isEmpty()) {
      return found;
    }
    int[] counts = countsOf(column);
    char[] formOf = indexes(Column.FORM);
    char[] index = indexes(column);
    for (int row = 0, next = 0; row < formOf.length; row++) {
      for (int end = next + counts[formOf[row]]; next < end; next++) {
        if (wanted.get(index[next])) {
          found.set(row);
        }
      }
    }
    return found;
  }

  /** The distinct pieces that these rows have. */
  BitSet piecesOf(Column column, BitSet rows) throws IOException {
    var found = new BitSet();
    int[] counts = countsOf(column);
    char[] formOf = indexes(Column.FORM);
    char[] index = indexes(column);
    for (int row = 0, next = 0; row < rows.length(); next += counts[formOf[row++]]) {
      for (int i = 0; rows.get(row) && i < counts[formOf[row]]; i++) {
        found.set(index[next + i]);
      }
    }
    return found;
  }

  /** By form, how many pieces a row has in the column. */
  int[] countsOf(Column column) throws IOException {
    return Arrays.stream(forms()).mapToInt(it -> it.counts()[column.number]).toArray();
  }

  /** The distinct commands that masking of this edition may change, if the page says. */
  @Nullable BitSet unsettledCommands(int edition) throws IOException {
    return edition != 0 && edition == directory.maskingEdition()
        ? BitSet.valueOf(stream(Directory.UNSETTLED))
        : null;
  }

  long[] times() throws IOException {
    if (times == null) {
      times = Bytes.sums(stream(Directory.TIMES), rows());
    }
    return times;
  }

  long[] seqs() throws IOException {
    if (seqs == null) {
      long[] all = Bytes.sums(stream(Directory.SEQS), rows());
      long[] inPage = places();
      Arrays.setAll(all, row -> all[row] + inPage[row]);
      seqs = all;
    }
    return seqs;
  }

  long[] places() throws IOException {
    if (places == null) {
      places = Bytes.sums(stream(Directory.PLACES), rows());
    }
    return places;
  }

  Form[] forms() throws IOException {
    if (forms == null) {
      Pieces text = pieces(Column.FORM);
      forms =
          IntStream.range(0, text.count()).mapToObj(text::get).map(Form::of).toArray(Form[]::new);
    }
    return forms;
  }

  Pieces pieces(Column column) throws IOException {
    Pieces known = pieces[column.number];
    if (known == null) {
      known = new Pieces(stream(column.pieces()), directory.plainBytes()[column.lowBytes()]);
      pieces[column.number] = known;
    }
    return known;
  }

  /** For each piece of the column in the rows' order, which distinct one it is. */
  char[] indexes(Column column) throws IOException {
    char[] known = indexes[column.number];
    if (known == null) {
      byte[] low = stream(column.lowBytes());
      byte[] high = stream(column.highBytes());
      known = new char[low.length];
      for (int i = 0, distinct = 0; i < known.length; i++) {
        int number = (high[i] & 0xff) << Byte.SIZE | (low[i] & 0xff);
        known[i] = (char) (number == 0 ? distinct++ : number - 1);
      }
      indexes[column.number] = known;
    }
    return known;
  }

  private byte[] stream(int stream) throws IOException {
    int offset = directory.offsetOf(stream);
    int length = directory.storedBytes()[stream];
    var plain = new byte[directory.plainBytes()[stream]];
    try {
      if (ZSTD.get().decompressByteArray(plain, 0, plain.length, stored, offset, length)
          == plain.length) {
        return plain;
      }
    } catch (ZstdException e) {
      throw new DamagedException("a column is bad: " + e.getMessage());
    }
    throw new DamagedException("a column is cut short");
  }
}
