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

  /** A magic number, and each block's length. */
  public static final int HEAD_BYTES = Head.bytesFor(1 + BLOCKS);

  static final int MAGIC = 0x4c4b_4331; // "LKC1"

  private final Source source;
  private final int[] lengths;
  private final Block[] opened = new Block[BLOCKS];

  public ColumnPage(Source source) throws IOException {
    this.source = source;
    byte[] head = source.read(0, HEAD_BYTES);
    lengths = Head.sizes(Head.decode(head), 1, BLOCKS);
    if (!starts(head)) {
      throw new DamagedException("a page is of no known kind");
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
    return bytes.length >= Integer.BYTES && ByteBuffer.wrap(bytes).getInt() == MAGIC;
  }

  public int length() {
    return offsetOf(BLOCKS);
  }

  /** Throws if any checksum is wrong. */
  public void check() throws IOException {
    for (Block block : blocks(EVERY_BLOCK)) {
      block.check();
    }
  }

  public Selection everyRow() throws IOException {
    return rowsOf(EVERY_BLOCK);
  }

  /** {@code wanted} has a bit for each block. */
  public Selection rowsOf(int wanted) throws IOException {
    return new Selection(blocks(wanted));
  }

  List<Block> blocks(int wanted) throws IOException {
    var blocks = new ArrayList<Block>();
    for (int number = 0; number < BLOCKS; number++) {
      if ((wanted >>> number & 1) != 0 && lengths[number] > 0) {
        if (opened[number] == null) {
          int start = offsetOf(number);
          opened[number] = new Block((offset, length) -> source.read(start + offset, length));
        }
        blocks.add(opened[number]);
      }
    }
    return blocks;
  }

  private int offsetOf(int block) {
    return HEAD_BYTES + Arrays.stream(lengths, 0, block).sum();
  }
}
