package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import latchkey.audit.DamagedException;
import latchkey.audit.KeyFinder;
import org.jspecify.annotations.Nullable;

/**
 * Some thousands of records, cut into {@linkplain Column columns}. It reads each stream when that
 * is first needed, and prints any of its rows as the very lines that they were. For one thread.
 */
public final class ColumnPage {
  /** Gives bytes of the page, counted from its start. */
  public interface Source {
    byte[] read(int offset, int length) throws IOException;
  }

  /** Takes whole lines. The array is used again. */
  public interface Printer {
    void print(byte[] lines, int offset, int length) throws IOException;
  }

  /** So many bytes say how long a page is. */
  public static final int HEAD_BYTES = Directory.BYTES;

  private static final int PRINTED_AT_ONCE = 32 << 10;

  private final Source source;
  private final Directory directory;
  private final @Nullable Pieces[] pieces = new Pieces[Column.COUNT];
  private final char[] @Nullable [] indexes = new char[Column.COUNT][];
  private Form @Nullable [] forms;
  private long @Nullable [] times;
  private long @Nullable [] seqs;

  public ColumnPage(Source source) throws IOException {
    this.source = source;
    try {
      directory = Directory.decode(source.read(0, HEAD_BYTES));
    } catch (DataFormatException e) {
      throw new DamagedException("a page is bad: " + e.getMessage());
    }
  }

  public static ColumnPage of(byte[] page) throws IOException {
    return new ColumnPage(
        (offset, length) -> {
          if (offset + length > page.length) {
            throw new DamagedException("a page is cut short");
          }
          return Arrays.copyOfRange(page, offset, offset + length);
        });
  }

  /** Whether these bytes are meant to start a page. */
  public static boolean starts(byte[] bytes) {
    return Directory.starts(bytes);
  }

  public int length() {
    return directory.offsetOf(Directory.STREAMS);
  }

  public int rows() {
    return directory.rows();
  }

  /** Throws if any stream's checksum is wrong. */
  public void check() throws IOException {
    for (int stream = 0; stream < Directory.STREAMS; stream++) {
      stream(stream);
    }
  }

  public void printAll(Printer printer) throws IOException {
    print(everyRow(), printer, Integer.MAX_VALUE);
  }

  /** It stops soon after so many bytes. */
  void print(BitSet wanted, Printer printer, int mostBytes) throws IOException {
    if (wanted.isEmpty()) {
      return;
    }
    try {
      printSome(wanted, printer, mostBytes);
    } catch (IndexOutOfBoundsException _) {
      throw new DamagedException("a page's columns do not fit together");
    }
  }

  private void printSome(BitSet wanted, Printer printer, int mostBytes) throws IOException {
    var text = new Pieces[Column.COUNT];
    var index = new char[Column.COUNT][];
    for (Column column : Column.values()) {
      text[column.number] = pieces(column);
      index[column.number] = indexes(column);
    }
    Pieces formText = pieces(Column.FORM);
    char[] formOf = indexes(Column.FORM);
    Form[] all = forms();
    long[] timesMs = times();
    long[] numbers = seqs();
    var next = new int[Column.COUNT];
    var envelope = new Envelope();
    var out = new Bytes();
    for (int row = 0, end = wanted.length(), printed = 0; row < end && printed < mostBytes; row++) {
      Form form = all[formOf[row]];
      if (!wanted.get(row)) {
        for (int column = 0; column < next.length; column++) {
          next[column] += form.counts()[column];
        }
        continue;
      }
      envelope.printStart(timesMs[row], out);
      int start = formText.start(formOf[row]);
      int copied = start;
      for (int place : form.places()) {
        out.add(formText.text, copied, start + place);
        copied = start + place + 1;
        int column = formText.text[start + place];
        int piece = index[column][next[column]++];
        out.add(text[column].text, text[column].start(piece), text[column].end(piece));
      }
      out.add(formText.text, copied, formText.end(formOf[row]));
      Envelope.printEnd(numbers[row], out);
      if (out.length >= PRINTED_AT_ONCE || row == end - 1) {
        printer.print(out.array, 0, out.length);
        printed += out.length;
        out.length = 0;
      }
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
    int[] counts = Arrays.stream(forms()).mapToInt(it -> it.counts()[column.number]).toArray();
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
      seqs = Bytes.sums(stream(Directory.SEQS), rows());
    }
    return seqs;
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
        int number = (high[i] & 0xff) << Byte.SIZE | low[i] & 0xff;
        known[i] = (char) (number == 0 ? distinct++ : number - 1);
      }
      indexes[column.number] = known;
    }
    return known;
  }

  private byte[] stream(int stream) throws IOException {
    byte[] frame = source.read(directory.offsetOf(stream), directory.storedBytes()[stream]);
    var plain = new byte[directory.plainBytes()[stream]];
    try {
      if (Zstd.decompress(plain, frame) == plain.length) {
        return plain;
      }
    } catch (ZstdException e) {
      throw new DamagedException("a column is bad: " + e.getMessage());
    }
    throw new DamagedException("a column is cut short");
  }
}
