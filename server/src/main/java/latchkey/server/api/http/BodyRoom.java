package latchkey.server.api.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of the large bodies that are held at once. Each {@link Call#room} has its own,
 * so that nobody keeps out another's revocation. Any thread may call it.
 */
final class BodyRoom {
  /** A connection's own share of the heap covers this much. */
  private static final int FREE_BYTES = 64 << 10;

  private final long roomBytes;
  private final Map<Call, Long> byCall = new HashMap<>();
  private final Map<String, Long> byRoom = new HashMap<>();

  BodyRoom(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /**
   * Whether the call may hold its body so far. One that is alone always may, so one gets through.
   */
  boolean holds(Call call) {
    if (call.bodyBytes() <= FREE_BYTES) {
      return true;
    }
    synchronized (this) {
      release(call);
      long others = byRoom.getOrDefault(call.room(), 0L);
      if (others > 0 && others + call.bodyBytes() > roomBytes) {
        return false;
      }
      byCall.put(call, call.bodyBytes());
      byRoom.put(call.room(), others + call.bodyBytes());
      return true;
    }
  }

  void release(Call call) {
    if (call.bodyBytes() > FREE_BYTES) {
      synchronized (this) {
        Long held = byCall.remove(call);
        if (held != null) {
          byRoom.merge(call.room(), held, (all, own) -> all.equals(own) ? null : all - own);
        }
      }
    }
  }
}
