package latchkey.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads what a {@link Sink} wrote. No count can ask for more than the input holds. What is public
 * is for {@link RecordCode}.
 */
public final class Source {
  private final byte[] bytes;
  private final int end;
  private int at;
  private int level;

  Source(byte[] bytes, int level) {
    this(bytes, 0, bytes.length, level);
  }

  Source(byte[] bytes, int from, int end, int level) {
    this.bytes = bytes;
    this.at = from;
    this.end = end;
    this.level = level;
  }

  /** For bytes that start with a label, or else with a number that is not negative. */
  static Source labelled(byte[] bytes) {
    var source = new Source(bytes, Level.FIRST);
    if (bytes.length > 0 && (bytes[0] & 1) == 1) {
      source.level = -source.between(-Integer.MAX_VALUE, -Level.FIRST - 1);
    }
    if (source.level > Level.NEWEST) {
      throw new MalformedException(
          "this was written at feature level %d, and this release supports up to %d"
              .formatted(source.level, Level.NEWEST));
    }
    return source;
  }

  /** The feature level that values are read at. */
  int level() {
    return level;
  }

  public long number() {
    long raw = 0;
    for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
      byte next = bytes[at++];
      raw |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (raw >>> 1) ^ -(raw & 1);
      }
    }
    throw new MalformedException("a number does not end");
  }

  int between(int least, int most) {
    long value = number();
    if (value < least || value > most) {
      throw new MalformedException(value + " is not between " + least + " and " + most);
    }
    return (int) value;
  }

  /** The number of a case or a constant, given the level that brought each. */
  int tag(int[] levels) {
    int tag = between(0, levels.length - 1);
    if (levels[tag] > level) {
      throw new MalformedException("level " + level + " has no case " + tag);
    }
    return tag;
  }

  /** How many items follow, each of at least this many bytes. */
  int count(int bytesEach) {
    int count = between(0, Integer.MAX_VALUE);
    if (count > (end - at) / bytesEach) {
      throw new MalformedException("the input ends early");
    }
    return count;
  }

  public int integer() {
    return between(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  public boolean flag() {
    return between(0, 1) == 1;
  }

  public byte[] bytes() {
    int length = count(1);
    at += length;
    return Arrays.copyOfRange(bytes, at - length, at);
  }

  public String text() {
    int length = count(1);
    at += length;
    return length == 0 ? "" : new String(bytes, at - length, length, UTF_8);
  }

  public long[] longs() {
    var values = new long[count(Long.BYTES)];
    ByteBuffer.wrap(bytes).position(at).asLongBuffer().get(values);
    at += values.length * Long.BYTES;
    return values;
  }

  void expectEnd() {
    if (at != end) {
      throw new MalformedException("bytes are left over");
    }
  }
}
