package latchkey.audit.columns;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import latchkey.audit.Extent;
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
  private static final int BLOCK_ROWS = 4096;

  private static final int LEVEL = 1;

  /**
   * Most shells are shorter than this, and so lie in one or two blocks. Longer slices would have
   * each page of a search's results read more of every server's records.
   */
  private static final long SLICE_MS = 10_000;

  /** A page travels in one message, even if it does not compress. */
  private static final int FULL_BYTES = 14 << 20;

  private final Sifter.Masking masking;
  private final int rowsInPage;

  /** A page is cut into so many slices by time, and each slice into so many blocks by device. */
  private final int slices;

  private final int lanes;
  private final BlockWriter[] blocks;
  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
  private final Row row = new Row();
  private final Bytes page = new Bytes();
  private int rows;

  /** It will be given these records. */
  public ColumnWriter(Extent all, Sifter.Masking masking) {
    this.masking = masking;
    long records = all.ranges().count();
    long pages = Math.max(1, Math.round((double) records / (ColumnPage.BLOCKS * BLOCK_ROWS)));
    rowsInPage = (int) Math.max(1, Math.ceilDiv(records, pages));
    int count = Math.clamp(rowsInPage / BLOCK_ROWS, 1, ColumnPage.BLOCKS);
    long rowsInASlice = records * SLICE_MS / Math.max(1, all.newestMs() - all.oldestMs());
    slices = count / Math.clamp(rowsInASlice / BLOCK_ROWS, 1, count);
    lanes = count / slices;
    blocks =
        Stream.generate(BlockWriter::new).limit((long) slices * lanes).toArray(BlockWriter[]::new);
  }

  /** Takes whole lines, about a megabyte of them at most. */
  public void add(byte[] lines, int length) throws UnusualLineException {
    try {
      for (int start = 0, end; start < length; start = end + 1) {
        end = Bytes.find(lines, '\n', start, length);
        row.read(lines, start, end);
        int slice = Math.min(slices - 1, (int) ((long) rows * slices / rowsInPage));
        BlockWriter block = blocks[slice * lanes + (row.deviceHash >>> 1) % lanes];
        block.add(row, lines, rows++);
        block.sum.update(lines, start, Math.min(end + 1, length) - start);
      }
    } catch (IndexOutOfBoundsException | DateTimeException _) {
      throw new UnusualLineException();
    }
  }

  public boolean isEmpty() {
    return rows == 0;
  }

  public boolean isFull() {
    return rows >= rowsInPage
        || Arrays.stream(blocks).mapToLong(BlockWriter::bytes).sum() >= FULL_BYTES
        || Arrays.stream(blocks).anyMatch(BlockWriter::isFull);
  }

  /**
   * Gives the page. What is added next starts another.
   *
   * @param endOfBlock is run {@link ColumnPage#BLOCKS} times, after each block's keys are named
   */
  public byte[] endPage(KeyFinder keys, Runnable endOfBlock) throws UnusualLineException {
    var lengths = new int[ColumnPage.BLOCKS];
    var times = new long[2 * ColumnPage.BLOCKS];
    page.length = 0;
    page.reserve(ColumnPage.HEAD_BYTES);
    page.length = ColumnPage.HEAD_BYTES;
    for (int i = 0; i < ColumnPage.BLOCKS; i++) {
      if (i < blocks.length) {
        int start = page.length;
        blocks[i].end(page, zstd, masking);
        readBack(Arrays.copyOfRange(page.array, start, page.length), blocks[i].sum, keys);
        lengths[i] = page.length - start;
        times[2 * i] = blocks[i].oldestMs;
        times[2 * i + 1] = blocks[i].newestMs;
        blocks[i].clear();
      }
      endOfBlock.run();
    }
    ColumnPage.encodeHead(lengths, times, page.array);
    rows = 0;
    return Arrays.copyOf(page.array, page.length);
  }

  @Override
  public void close() {
    zstd.close();
  }

  /** One block fits in a CPU's cache. A row's number rests on its place, so that is checked too. */
  private static void readBack(byte[] stored, CRC32C given, KeyFinder keys)
      throws UnusualLineException {
    var printed = new CRC32C();
    try {
      var block = new Block(stored);
      new Selection(List.of(block)).print(printed::update, Integer.MAX_VALUE);
      block.nameKeys(keys);
    } catch (IOException _) {
      throw new UnusualLineException();
    }
    if (printed.getValue() != given.getValue()) {
      throw new UnusualLineException();
    }
  }
}
