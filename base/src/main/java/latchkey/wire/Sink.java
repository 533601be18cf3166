package latchkey.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing buffer of encoded values. What is public is for {@link RecordCode}. */
public final class Sink {
  private static final int SLACK_BYTES = 256;

  /** Each thread's buffer for short values, or null while one of its sinks has that. */
  private static final ThreadLocal<byte @Nullable []> SPARE = new ThreadLocal<>();

  private static final int FIRST_BYTES = 1024;

  private final byte[] first;
  private byte[] bytes;
  private int length;

  /** The feature level that values are written at. */
  final int level;

  Sink(int level) {
    this.level = level;
    byte[] spare = SPARE.get();
    SPARE.set(null);
    first = spare == null ? new byte[FIRST_BYTES] : spare;
    bytes = first;
  }

  /** States the level, as a negative number. The first level has no label. */
  Sink label() {
    if (level > Level.FIRST) {
      number(-level);
    }
    return this;
  }

  /** Seven bits a byte, low bits first; the sign goes in the lowest bit. */
  public void number(long value) {
    reserve(10);
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  public void integer(int value) {
    number(value);
  }

  public void flag(boolean value) {
    number(value ? 1 : 0);
  }

  public void text(String value) {
    bytes(value.getBytes(UTF_8));
  }

  public void bytes(byte[] value) {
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

  public void longs(long[] values) {
    number(values.length);
    reserve(values.length * Long.BYTES);
    ByteBuffer.wrap(bytes).position(length).asLongBuffer().put(values);
    length += values.length * Long.BYTES;
  }

  /** This ends the sink, whose buffer goes to the thread's next one. */
  byte[] toArray() {
    SPARE.set(first);
    return Arrays.copyOf(bytes, length);
  }

  /** A long value is often followed by a few short ones, which should not double the array. */
  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more + SLACK_BYTES));
    }
  }
}
