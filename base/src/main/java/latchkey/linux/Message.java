package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A {@code struct msghdr}, with its one {@code struct iovec} right after it. */
final class Message {
  private static final int NAME = 0;
  private static final int NAME_LENGTH = 8;
  private static final int VECTORS = 16;
  private static final int VECTOR_COUNT = 24;
  private static final int CONTROL = 32;
  private static final int CONTROL_LENGTH = 40;
  private static final int DATA = 56;
  private static final int DATA_LENGTH = 64;
  private static final int BYTES = 72;

  private final MemorySegment fields;
  private final int peerBytes;

  /** The three buffers must be of this arena, so that they live as long as the message. */
  Message(Arena arena, MemorySegment peer, MemorySegment control, MemorySegment data) {
    peerBytes = (int) peer.byteSize();
    fields = arena.allocate(BYTES, Long.BYTES);
    fields.set(JAVA_LONG, NAME, peer.address());
    fields.set(JAVA_LONG, VECTORS, fields.address() + DATA);
    fields.set(JAVA_LONG, VECTOR_COUNT, 1);
    fields.set(JAVA_LONG, CONTROL, control.address());
    fields.set(JAVA_LONG, DATA, data.address());
  }

  /** Sets the lengths for one call, and gives the address to pass to it. */
  long with(long controlBytes, long dataBytes) {
    fields.set(JAVA_INT, NAME_LENGTH, peerBytes);
    fields.set(JAVA_LONG, CONTROL_LENGTH, controlBytes);
    fields.set(JAVA_LONG, DATA_LENGTH, dataBytes);
    return fields.address();
  }

  /** How much control data the last call to receive wrote. */
  long controlBytes() {
    return fields.get(JAVA_LONG, CONTROL_LENGTH);
  }
}
