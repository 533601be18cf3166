package latchkey.tacacs;

import java.nio.ByteBuffer;

/**
 * Bytes that wait their turn. It holds no memory while empty, and each byte costs constant time.
 */
final class ByteQueue {
  private static final byte[] NOTHING = {};

  private byte[] bytes = NOTHING;
  private int start;
  private int end;

  int size() {
    return end - start;
  }

  boolean isEmpty() {
    return start == end;
  }

  /** May keep the array, so nobody may change it. */
  void add(byte[] more) {
    if (isEmpty()) {
      bytes = more;
      start = 0;
      end = more.length;
    } else {
      add(ByteBuffer.wrap(more));
    }
  }

  /** Takes all that remains in the buffer. */
  void add(ByteBuffer more) {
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
  ByteBuffer peek() {
    return ByteBuffer.wrap(bytes, start, size());
  }

  /** Drops the oldest bytes. */
  void drop(int count) {
    start += count;
    if (isEmpty()) {
      bytes = NOTHING;
      start = 0;
      end = 0;
    }
  }
}
