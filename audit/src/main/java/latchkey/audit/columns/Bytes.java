package latchkey.audit.columns;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** A buffer that grows, and is used again. */
final class Bytes {
  private static final VarHandle WORDS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final int MOST_DIGITS = 19;
private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long MIX = 0x9e37_79b9_7f4a_7c15L;

  byte[] array = new byte[256];
  int length;

  void add(int value) {
    reserve(1);
    array[length++] = (byte) value;
  }

  void add(byte[] bytes, int from, int to) {
    reserve(to - from);
    System.arraycopy(bytes, from, array, length, to - from);
    length += to - from;
  }

  /** Seven bits a byte, with the sign in the lowest. */
  void addSigned(long value) {
    long rest = value << 1 ^ value >> 63;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      add((int) rest | 0x80);
    }
    add((int) rest);
  }

  void addDecimal(long number) {
    int digits = 1;
    for (long bound = 10; digits < MOST_DIGITS && number >= bound; bound *= 10) {
      digits++;
    }
    reserve(digits);
    length += digits;
    long rest = number;
    for (int at = length - 1; at >= length - digits; at--) {
      long next = rest / 10;
      array[at] = (byte) ('0' + rest - 10 * next);
      rest = next;
    }
  }

  void reserve(int more) {
    if (length + more > array.length) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, length + more));
    }
  }

  /** The running sums of what {@link #addSigned} wrote. */
  static long[] sums(byte[] steps, int count) {
    var sums = new long[count];
    long sum = 0;
    for (int i = 0, at = 0; i < count; i++) {
      long coded = 0;
      int shift = 0;
      do {
        coded |= (steps[at] & 0x7fL) << shift;
        shift += 7;
      } while (steps[at++] < 0);
      sum += coded >>> 1 ^ -(coded & 1);
      sums[i] = sum;
    }
    return sums;
  }

  static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static int hash(byte[] text, int from, int to) {
    long hash = (long) to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ word(text, at)) * MIX, 29);
    }
    for (; at < to; at++) {
      hash = 31 * hash + text[at];
    }
    return (int) ((hash * MIX) >>> Integer.SIZE);
  }

  /** Looks at eight bytes a step, and gives {@code to} if the letter is not there. */
  static int find(byte[] bytes, char letter, int from, int to) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long differs = word(bytes, at) ^ ONES * letter;
      long zeros = (differs - ONES) & ~differs & ONES << 7;
      if (zeros != 0) {
        return at + (Long.numberOfTrailingZeros(zeros) >>> 3);
      }
    }
    while (at < to && bytes[at] != letter) {
      at++;
    }
    return Math.min(at, to);
  }
}
