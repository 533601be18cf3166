package latchkey.audit.columns;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import latchkey.audit.DamagedException;

/**
 * About 130,000 records that were stored one after another. They are dealt into {@linkplain Block
 * blocks} by time and by device, so a shell's records are close together: they compress well, and a
 * search for a user or a device reads few others. For one thread.
 */
public final class ColumnPage {
  /** Gives bytes of the page, counted from its start. */
  public interface Source {
    byte[] read(int offset, int length) throws IOException;
  }

  /** A page of few rows leaves most of them out. */
  public static final int BLOCKS = Integer.SIZE;

  /** A bit for each block. */
  public static final int EVERY_BLOCK = -1;

  /** A magic number, each block's length, and the two halves of each one's first and last time. */
  public static final int HEAD_BYTES = Head.bytesFor(1 + 5 * BLOCKS);

  private static final int TIMES_AT = Integer.BYTES * (1 + BLOCKS);

  private static final int MAGIC = 0x4c4b_4331; // "LKC1"

  private final Source source;
  private final int[] lengths;
  private final long[] times = new long[2 * BLOCKS];
  private final Block[] opened = new Block[BLOCKS];

  public ColumnPage(Source source) throws IOException {
    this.source = source;
    byte[] head = source.read(0, HEAD_BYTES);
    lengths = Head.sizes(Head.decode(head), 1, BLOCKS);
    if (!starts(head)) {
      throw new DamagedException("a page is of no known kind");
    }
    ByteBuffer.wrap(head).position(TIMES_AT).asLongBuffer().get(times);
  }

  /** {@code times} has the least and the greatest of each block in turn. */
  static void encodeHead(int[] lengths, long[] times, byte[] page) {
    var head = ByteBuffer.allocate(HEAD_BYTES - Integer.BYTES);
    head.asIntBuffer().put(MAGIC).put(lengths);
    head.position(TIMES_AT).asLongBuffer().put(times);
    var numbers = new int[head.capacity() / Integer.BYTES];
    head.clear().asIntBuffer().get(numbers);
    Head.encode(numbers, page, 0);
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
    return bytes.length >= Integer.BYTES && ByteBuffer.wrap(bytes).getInt() == MAGIC;
  }

  public int length() {
    return offsetOf(BLOCKS);
  }

  public boolean has(int block) {
    return lengths[block] > 0;
  }

  public long oldestMs(int block) {
    return times[2 * block];
  }

  public long newestMs(int block) {
    return times[2 * block + 1];
  }

  /** For any thread. The page does not keep what is read of it. */
  public Selection rowsOf(int block) throws IOException {
    return new Selection(List.of(open(block)));
  }

  /** Throws if any checksum is wrong. */
  public void check() throws IOException {
    for (Block block : blocks()) {
      block.check();
    }
  }

  public Selection everyRow() throws IOException {
    return new Selection(blocks());
  }

  Block open(int block) throws IOException {
    return new Block(source.read(offsetOf(block), lengths[block]));
  }

  private List<Block> blocks() throws IOException {
    var blocks = new ArrayList<Block>();
    for (int number = 0; number < BLOCKS; number++) {
      if (has(number)) {
        opened[number] = opened[number] == null ? open(number) : opened[number];
        blocks.add(opened[number]);
      }
    }
    return blocks;
  }

  private int offsetOf(int block) {
    return HEAD_BYTES + Arrays.stream(lengths, 0, block).sum();
  }
}
