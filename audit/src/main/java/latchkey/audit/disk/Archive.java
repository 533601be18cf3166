package latchkey.audit.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.audit.Key;
import latchkey.audit.Page;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.audit.columns.ColumnPage;
import latchkey.audit.columns.ColumnWriter;
import latchkey.wire.Codec;
import latchkey.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A closed file, compressed and indexed.
 *
 * <p>Each page is one Zstandard frame (RFC 8878) with a checksum, so that {@code zstdcat} prints
 * the lines, or else each is a {@link ColumnPage}. A skippable frame (§3.1.2) ends the file. It
 * holds sections, each a frame too: the parts of the {@link KeyIndex}, the pages' ranges, the
 * table, and the summary. Its last 8 bytes are the summary's length and a magic number.
 */
final class Archive implements Pages {
  /**
   * {@code starts} has where each page and each earlier section starts, and where the last ends.
   */
  private record Table(long[] starts, long[] oldestMs, long[] newestMs) {}

  private record PageRanges(List<Ranges> list) {}

  private record Summary(Extent extent, int tableLength) {}

  private record Answer(List<Key> keys, BitSet parts) {}

  private static final Codec<Table> TABLE = Codec.of(Table.class);
  private static final Codec<PageRanges> PAGE_RANGES = Codec.of(PageRanges.class);
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);
  private static final int SKIPPABLE_FRAME = 0x184D2A50;
  private static final int MAGIC = 0x3141_4b4c; // "LKA1"

  /** The same, where no page mixes servers' records, and a frame need not state its size. */
  private static final int SORTED_MAGIC = 0x3241_4b4c; // "LKA2"

  private static final int HEAD_BYTES = 8;
  private static final int TAIL_BYTES = 8;

  /** journal/audit-files.md has what other levels give. */
  private static final int LEVEL = 9;

  private final FileChannel file;
  private final Table table;
  private final int pages;

  private final Encoding encoding;
  private volatile @Nullable Answer answer;

  private Archive(FileChannel file, Encoding encoding) throws IOException {
    this.file = file;
    this.encoding = encoding;
    int summaryLength = summaryLength(file);
    long summaryAt = file.size() - TAIL_BYTES - summaryLength;
    int tableLength = decode(SUMMARY, frame(file, summaryAt, summaryLength)).tableLength();
    table = decode(TABLE, frame(file, summaryAt - tableLength, tableLength));
    pages = table.oldestMs().length;
  }

  static Archive open(Path path) throws IOException {
    FileChannel file = FileChannel.open(path);
    try {
      return new Archive(file, Encoding.of(path));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  static Extent extentOf(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      int length = summaryLength(file);
      return decode(SUMMARY, frame(file, file.size() - TAIL_BYTES - length, length)).extent();
    }
  }

  static boolean isSorted(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      return tail(file).getInt(Integer.BYTES) == SORTED_MAGIC;
    }
  }

  @Override
  public FileChannel file() {
    return file;
  }

  @Override
  public List<Page> with(List<Key> keys) throws IOException {
    return partsWith(keys).stream()
        .map(part -> part / partsInPage())
        .distinct()
        .mapToObj(number -> page(number, Ranges.NONE))
        .toList();
  }

  @Override
  public int blocksWith(List<Key> keys, Page page) throws IOException {
    int first = ColumnPage.BLOCKS * Arrays.binarySearch(table.starts(), page.offset());
    long[] bits = partsWith(keys).get(first, first + ColumnPage.BLOCKS).toLongArray();
    return bits.length == 0 ? 0 : (int) bits[0];
  }

  @Override
  public List<Page> all() throws IOException {
    List<Ranges> ranges = decode(PAGE_RANGES, section(KeyIndex.PARTS)).list();
    return IntStream.range(0, pages).mapToObj(number -> page(number, ranges.get(number))).toList();
  }

  @Override
  public Encoding encoding() {
    return encoding;
  }

  @Override
  public byte[] read(Page page) throws IOException {
    return encoding == Encoding.COLUMNS
        ? columns(page).everyRow().lines()
        : frame(file, page.offset(), page.length());
  }

  @Override
  public void check(Page page) throws IOException {
    if (encoding == Encoding.COLUMNS) {
      columns(page).check();
    } else {
      Frames.check(file, page.offset(), page.length(), true);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** The hashes of its keys that belong in this part of a {@link KeyIndex}. */
  IntStream hashesIn(int part) throws IOException {
    return KeyIndex.hashesIn(part, section(part), pages * partsInPage());
  }

  /** The index of a file by column counts each block as a page. */
  private int partsInPage() {
    return encoding == Encoding.COLUMNS ? ColumnPage.BLOCKS : 1;
  }

  /** A search asks once for the pages, and again for each one's blocks. */
  private BitSet partsWith(List<Key> keys) throws IOException {
    Answer last = answer;
    if (last != null && last.keys().equals(keys)) {
      return last.parts();
    }
    int parts = pages * partsInPage();
    var found = new BitSet();
    found.set(0, parts);
    for (Key key : keys) {
      found.and(KeyIndex.lookUp(key, section(KeyIndex.partOf(key)), parts));
    }
    answer = new Answer(keys, found);
    return found;
  }

  private Page page(int number, Ranges ranges) {
    var times = new Extent(ranges, table.oldestMs()[number], table.newestMs()[number]);
    long start = table.starts()[number];
    return new Page(start, (int) (table.starts()[number + 1] - start), times);
  }

  /** The skippable frame's head lies between the last page and the first section. */
  private byte[] section(int number) throws IOException {
    long start = table.starts()[pages + 1 + number];
    return frame(file, start, (int) (table.starts()[pages + 2 + number] - start));
  }

  private static int summaryLength(FileChannel file) throws IOException {
    return tail(file).getInt(0);
  }

  private static ByteBuffer tail(FileChannel file) throws IOException {
    long tailAt = file.size() - TAIL_BYTES;
    if (tailAt >= 0) {
      var tail = ByteBuffer.wrap(Pages.readAt(file, tailAt, TAIL_BYTES)).order(LITTLE_ENDIAN);
      int length = tail.getInt();
      int magic = tail.getInt();
      if ((magic == MAGIC || magic == SORTED_MAGIC) && length > 0 && length <= tailAt) {
        return tail;
      }
    }
    throw new DamagedException("it does not end with an index");
  }

  private static byte[] frame(FileChannel file, long offset, int length) throws IOException {
    return Frames.read(file, offset, length, true);
  }

  static <T> T decode(Codec<T> codec, byte[] bytes) throws DamagedException {
    try {
      return codec.decode(bytes);
    } catch (MalformedException e) {
      throw new DamagedException("its index is malformed");
    }
  }

  /** Writes an archive, page by page. */
  static final class Writer implements AutoCloseable {
    private final OutputStream out;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
    private final KeyIndex index;
    private final List<Extent> extents = new ArrayList<>();
    private final List<Long> starts = new ArrayList<>(List.of(0L));

    Writer(OutputStream out) {
      this(out, List.of(), new KeyIndex());
    }

    /** Goes on from pages that somebody else has indexed and written. */
    Writer(OutputStream out, List<Page> written, KeyIndex index) {
      this.out = out;
      this.index = index;
      for (Page page : written) {
        extents.add(page.extent());
        starts.add(page.end());
      }
    }

    void addPage(String lines) throws IOException {
      index.scan(lines);
      index.endPage();
      extents.add(Extent.of(Stored.parseAll(lines)));
      append(lines.getBytes(ISO_8859_1), out);
    }

    /** Ends the page that the columns hold. */
    void addPage(ColumnWriter columns, Extent extent) throws IOException {
      byte[] page = columns.endPage(index, index::endPage);
      extents.add(extent);
      out.write(page);
      starts.add(starts.getLast() + page.length);
    }

    /** {@code sorted} makes a file that only {@link Feature#AUDIT_SEGMENTS} can read. */
    void finish(boolean sorted) throws IOException {
      var sections = new ByteArrayOutputStream();
      starts.add(starts.getLast() + HEAD_BYTES);
      for (byte[] part : index.parts()) {
        append(part, sections);
      }
      var ranges = new PageRanges(extents.stream().map(Extent::ranges).toList());
      append(PAGE_RANGES.encode(ranges), sections);
      var table =
          new Table(
              starts.stream().mapToLong(start -> start).toArray(),
              extents.stream().mapToLong(Extent::oldestMs).toArray(),
              extents.stream().mapToLong(Extent::newestMs).toArray());
      int tableLength = append(TABLE.encode(table), sections);
      Extent all = extents.stream().reduce(Extent.EMPTY, Extent::plus);
      int summaryLength = append(SUMMARY.encode(new Summary(all, tableLength)), sections);
      sections.write(twoInts(summaryLength, sorted ? SORTED_MAGIC : MAGIC));
      out.write(twoInts(SKIPPABLE_FRAME, sections.size()));
      sections.writeTo(out);
    }

    @Override
    public void close() {
      zstd.close();
    }

    private int append(byte[] content, OutputStream to) throws IOException {
      byte[] frame = zstd.compress(content);
      to.write(frame);
      starts.add(starts.getLast() + frame.length);
      return frame.length;
    }

    private static byte[] twoInts(int first, int second) {
      return ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putInt(first).putInt(second).array();
    }
  }
}
