package latchkey.audit.columns;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Arrays;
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
  private final CRC32C sum = new CRC32C();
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
    sum.update(lines, 0, length);
    try {
      for (int start = 0, end; start < length; start = end + 1) {
        end = Bytes.find(lines, '\n', start, length);
        row.read(lines, start, end);
        int slice = Math.min(slices - 1, (int) ((long) rows * slices / rowsInPage));
        blocks[slice * lanes + (row.deviceHash >>> 1) % lanes].add(row, lines, rows++);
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
    byte[] bytes = encode();
    var printed = new CRC32C();
    try {
      var readBack = ColumnPage.of(bytes);
      readBack.everyRow().print(printed::update, Integer.MAX_VALUE);
      for (int number = 0; number < ColumnPage.BLOCKS; number++) {
        for (Block block : readBack.blocks(1 << number)) {
          block.nameKeys(keys);
        }
        endOfBlock.run();
      }
    } catch (IOException _) {
      throw new UnusualLineException();
    }
    if (printed.getValue() != sum.getValue()) {
      throw new UnusualLineException();
    }
    sum.reset();
    rows = 0;
    return bytes;
  }

  @Override
  public void close() {
    zstd.close();
  }

  private byte[] encode() {
    var head = new int[1 + ColumnPage.BLOCKS];
    head[0] = ColumnPage.MAGIC;
    page.length = ColumnPage.HEAD_BYTES;
    for (int i = 0; i < blocks.length; i++) {
      int start = page.length;
      blocks[i].end(page, zstd, masking);
      head[1 + i] = page.length - start;
    }
    Head.encode(head, page.array, 0);
    return Arrays.copyOf(page.array, page.length);
  }
}
