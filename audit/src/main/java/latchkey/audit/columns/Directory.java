package latchkey.audit.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;

/**
 * The start of a page by column. The page's streams follow it, each one Zstandard frame with a
 * checksum.
 *
 * @param maskingEdition of the masking that {@link #UNSETTLED} was worked out by, or 0
 */
record Directory(int rows, int maskingEdition, int[] storedBytes, int[] plainBytes) {
  /** The steps from each record's time to the next one's. */
  static final int TIMES = 0;

  /** The same for their numbers. */
  static final int SEQS = 1;

  /** A bit for each distinct command, which is set if masking may yet change it. */
  static final int UNSETTLED = 2;

  static final int FIRST_COLUMN = 3;
  static final int STREAMS = FIRST_COLUMN + 3 * Column.COUNT;
  static final int BYTES = Integer.BYTES * (4 + 2 * STREAMS);

  private static final int MAGIC = 0x4c4b_4331; // "LKC1"
  private static final int MOST_STREAM_BYTES = 64 << 20;

  static boolean starts(byte[] bytes) {
    return bytes.length >= Integer.BYTES && ByteBuffer.wrap(bytes).getInt() == MAGIC;
  }

  static Directory decode(byte[] bytes) throws DataFormatException {
    var in = ByteBuffer.wrap(bytes).asIntBuffer();
    if (in.get() != MAGIC || in.get(in.limit() - 1) != sumOf(bytes)) {
      throw new DataFormatException("its directory's checksum is wrong");
    }
    var directory = new Directory(in.get(), in.get(), new int[STREAMS], new int[STREAMS]);
    in.get(directory.storedBytes).get(directory.plainBytes);
    for (int[] sizes : new int[][] {directory.storedBytes, directory.plainBytes}) {
      if (Arrays.stream(sizes).anyMatch(it -> it < 0 || it > MOST_STREAM_BYTES)) {
        throw new DataFormatException("a stream is too large");
      }
    }
    if (directory.rows != directory.plainBytes[Column.FORM.lowBytes()]) {
      throw new DataFormatException("its rows do not add up");
    }
    return directory;
  }

  void encodeAtStartOf(byte[] page) {
    var out = ByteBuffer.wrap(page).asIntBuffer();
    out.put(MAGIC).put(rows).put(maskingEdition).put(storedBytes).put(plainBytes);
    out.put(sumOf(page));
  }

  /** From the page's start. That of {@link #STREAMS} is the page's length. */
  int offsetOf(int stream) {
    return BYTES + Arrays.stream(storedBytes, 0, stream).sum();
  }

  private static int sumOf(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes, 0, BYTES - Integer.BYTES);
    return (int) sum.getValue();
  }
}
