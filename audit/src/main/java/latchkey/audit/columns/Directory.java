package latchkey.audit.columns;

import java.nio.IntBuffer;
import java.util.Arrays;
import latchkey.audit.DamagedException;

/**
 * The start of a {@link Block}. Its streams follow, each one Zstandard frame with a checksum.
 *
 * @param maskingEdition of the masking that {@link #UNSETTLED} was worked out by, or 0
 */
record Directory(int rows, int maskingEdition, int[] storedBytes, int[] plainBytes) {
  /** The steps from each row's time to the next one's. */
  static final int TIMES = 0;

  /** The same for their places in the page. */
  static final int PLACES = 1;

  /** The same for their numbers less their places, which seldom change. */
  static final int SEQS = 2;

  /** A bit for each distinct command, which is set if masking may yet change it. */
  static final int UNSETTLED = 3;

  static final int FIRST_COLUMN = 4;
  static final int STREAMS = FIRST_COLUMN + 3 * Column.COUNT;
  private static final int NUMBERS = 1 + 2 * STREAMS;
  static final int BYTES = Head.bytesFor(NUMBERS);

  static Directory decode(byte[] bytes) throws DamagedException {
    int[] numbers = Head.decode(bytes);
    int[] plainBytes = Head.sizes(numbers, 1 + STREAMS, STREAMS);
    int rows = plainBytes[Column.FORM.lowBytes()];
    return new Directory(rows, numbers[0], Head.sizes(numbers, 1, STREAMS), plainBytes);
  }

  void encode(byte[] page, int offset) {
    var numbers = IntBuffer.allocate(NUMBERS).put(maskingEdition).put(storedBytes).put(plainBytes);
    Head.encode(numbers.array(), page, offset);
  }

  /** From the block's start. */
  int offsetOf(int stream) {
    return BYTES + Arrays.stream(storedBytes, 0, stream).sum();
  }
}
