package latchkey.audit.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import latchkey.audit.DamagedException;

/** How a page and each of its blocks start: some sizes or other numbers, and their checksum. */
final class Head {
  private Head() {}

  static int bytesFor(int numbers) {
    return Integer.BYTES * (numbers + 1);
  }

  static void encode(int[] numbers, byte[] to, int offset) {
    var out = ByteBuffer.wrap(to).position(offset).asIntBuffer();
    out.put(numbers).put(sumOf(to, offset, numbers.length));
  }

  static int[] decode(byte[] bytes) throws DamagedException {
    var numbers = new int[bytes.length / Integer.BYTES - 1];
    if (ByteBuffer.wrap(bytes).asIntBuffer().get(numbers).get()
        != sumOf(bytes, 0, numbers.length)) {
      throw new DamagedException("the checksum at the start of a page or a block is wrong");
    }
    return numbers;
  }

  /** These of the numbers, which must be sizes. */
  static int[] sizes(int[] numbers, int from, int count) throws DamagedException {
    int[] sizes = Arrays.copyOfRange(numbers, from, from + count);
    if (Arrays.stream(sizes).anyMatch(it -> it < 0 || it > 32 << 20)) {
      throw new DamagedException("a part of a page is too large");
    }
    return sizes;
  }

  private static int sumOf(byte[] bytes, int offset, int numbers) {
    var sum = new CRC32C();
    sum.update(bytes, offset, Integer.BYTES * numbers);
    return (int) sum.getValue();
  }
}
