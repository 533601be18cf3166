package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Instant;

/**
 * Reads sockets for one thread, and tells how long the bytes had been at this machine. A socket
 * must have {@link Sockets.Option#STAMP_ARRIVALS}, and no other option that adds control data.
 */
public final class StampedReader {
  private static final int BUFFER_BYTES = 1 << 16;

  // A struct cmsghdr with a struct timespec.
  private static final int STAMP_SECONDS = 16;
  private static final int STAMP_NANOS = 24;
  private static final int STAMP_BYTES = 32;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment data = arena.allocate(BUFFER_BYTES);
  private final MemorySegment stamp = arena.allocate(STAMP_BYTES, Long.BYTES);
  private final Message message = new Message(arena, MemorySegment.NULL, stamp, data);
  private int count;

  /** How many bytes came; 0 at the end of a stream, or the negated error number. */
  public int read(int fd) {
    count = linux.call(Call.RECVMSG, fd, message.with(STAMP_BYTES, BUFFER_BYTES), 0);
    return count;
  }

  /** A copy of what the last read gave. */
  public byte[] bytes() {
    var bytes = new byte[count];
    MemorySegment.copy(data, JAVA_BYTE, 0, bytes, 0, count);
    return bytes;
  }

  /** How long ago the last of those bytes came, or 0 if the kernel did not say. */
  public long ageUs() {
    if (message.controlBytes() < STAMP_BYTES) {
      return 0;
    }
    Instant now = Instant.now();
    long seconds = now.getEpochSecond() - stamp.get(JAVA_LONG, STAMP_SECONDS);
    long nanos = now.getNano() - stamp.get(JAVA_LONG, STAMP_NANOS);
    return Math.max(0, (seconds * 1_000_000_000 + nanos) / 1000);
  }
}
