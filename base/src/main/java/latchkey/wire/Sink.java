package latchkey.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing buffer of encoded values. */
final class Sink {
  private byte[] bytes = new byte[128];
  private int length;

  /** The feature level that values are written at. */
  final int level;

  Sink(int level) {
    this.level = level;
  }

  /** States the level, as a negative number. The first level has no label. */
  Sink label() {
    if (level > Level.FIRST) {
      number(-level);
    }
    return this;
  }

  /** Seven bits a byte, low bits first; the sign goes in the lowest bit. */
  void number(long value) {
    reserve(10);
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  void bytes(byte[] value) {
    number(value.length);
    reserve(value.length);
    System.arraycopy(value, 0, bytes, length, value.length);
    length += value.length;
  }

  /** Takes what is encoded already. */
  void raw(ByteBuffer encoded) {
    int more = encoded.remaining();
    reserve(more);
    encoded.get(bytes, length, more);
    length += more;
  }

  void longs(long[] values) {
    number(values.length);
    reserve(values.length * Long.BYTES);
    ByteBuffer.wrap(bytes).position(length).asLongBuffer().put(values);
    length += values.length * Long.BYTES;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more));
    }
  }
}
