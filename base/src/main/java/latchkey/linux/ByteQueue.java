package latchkey.linux;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/**
 * Bytes that wait their turn. It holds no memory while empty, and each byte costs constant time.
 */
public final class ByteQueue {
  private static final byte[] NOTHING = {};

  private byte[] bytes = NOTHING;
  private int start;
  private int end;

  public int size() {
    return end - start;
  }

  /** The memory that it takes, which may be much more than its size. */
  public int heldBytes() {
    return bytes.length;
  }

  public boolean isEmpty() {
    return start == end;
  }

  /** May keep the array, so nobody may change it. */
  public void add(byte[] more) {
    if (isEmpty()) {
      bytes = more;
      start = 0;
      end = more.length;
    } else {
      add(ByteBuffer.wrap(more));
    }
  }

  /** Takes all that remains in the buffer. */
  public void add(ByteBuffer more) {
    int count = more.remaining();
    if (count > bytes.length - end) {
      var larger = new byte[2 * size() + count];
      System.arraycopy(bytes, start, larger, 0, size());
      bytes = larger;
      end -= start;
      start = 0;
    }
    more.get(bytes, end, count);
    end += count;
  }

  /** All that waits, until the next change. */
  public ByteBuffer peek() {
    return ByteBuffer.wrap(bytes, start, size());
  }

  /** Copies as many of the oldest bytes as fit, and says how many. */
  int copyTo(MemorySegment out) {
    int count = (int) Math.min(size(), out.byteSize());
    MemorySegment.copy(bytes, start, out, ValueLayout.JAVA_BYTE, 0, count);
    return count;
  }

  /** Drops the oldest bytes. */
  public void drop(int count) {
    start += count;
    if (isEmpty()) {
      bytes = NOTHING;
      start = 0;
      end = 0;
    }
  }
}
