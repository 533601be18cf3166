package latchkey.consensus.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import latchkey.consensus.Position;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the log, and its form in a segment: a CRC-32C of the rest (4 bytes), the data's
 * length (4), index (8), term (8), how many entries of the same write precede it (4), whether it
 * opens a term (1), then the data.
 *
 * @param opensTerm marks the entry without data that each leader starts with
 */
public record Entry(Position position, boolean opensTerm, byte[] data) {
  static final int HEADER_BYTES = 29;

  private static final int LENGTH_AT = 4;
  private static final int INDEX_AT = 8;
  private static final int TERM_AT = 16;
  private static final int PRECEDING_AT = 24;
  private static final int OPENS_TERM_AT = 28;

  int size() {
    return HEADER_BYTES + data.length;
  }

  void writeTo(ByteBuffer out, int precedingInWrite) {
    int start = out.position();
    out.putInt(0).putInt(data.length).putLong(position.index()).putLong(position.term());
    out.putInt(precedingInWrite).put((byte) (opensTerm ? 1 : 0)).put(data);
    out.putInt(start, checksum(out, start, size()));
  }

  /** The entry at this offset, if one is intact there and has an index in this range. */
  static @Nullable Entry at(ByteBuffer bytes, int offset, long minIndex, long maxIndex) {
    int room = bytes.limit() - offset - HEADER_BYTES;
    if (room < 0) {
      return null;
    }
    long index = bytes.getLong(offset + INDEX_AT);
    int length = bytes.getInt(offset + LENGTH_AT);
    if (index < minIndex
        || index > maxIndex
        || length < 0
        || length > room
        || bytes.getInt(offset) != checksum(bytes, offset, HEADER_BYTES + length)) {
      return null;
    }
    byte[] data = new byte[length];
    bytes.get(offset + HEADER_BYTES, data);
    var position = new Position(bytes.getLong(offset + TERM_AT), index);
    return new Entry(position, bytes.get(offset + OPENS_TERM_AT) != 0, data);
  }

  /** The index that began the write of the intact entry at this offset. All before was synced. */
  static long firstOfWrite(ByteBuffer bytes, int offset) {
    return bytes.getLong(offset + INDEX_AT) - bytes.getInt(offset + PRECEDING_AT);
  }

  private static int checksum(ByteBuffer bytes, int offset, int size) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(offset + LENGTH_AT, size - LENGTH_AT));
    return (int) checksum.getValue();
  }
}
