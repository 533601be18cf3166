package latchkey.server.api.http;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Bounds the memory of the large bodies that are held at once. Each path has room of its own, so
 * that no inventory keeps out a revocation. Any thread may call it.
 */
final class BodyRoom {
  /** A connection's own share of the heap covers this much. */
  private static final int FREE_BYTES = 64 << 10;

  private final long roomBytes;
  private final Map<Call, Long> byCall = new IdentityHashMap<>();
  private final Map<String, Long> byPath = new HashMap<>();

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
      long others = byPath.getOrDefault(call.path(), 0L);
      if (others > 0 && others + call.bodyBytes() > roomBytes) {
        return false;
      }
      byCall.put(call, call.bodyBytes());
      byPath.put(call.path(), others + call.bodyBytes());
      return true;
    }
  }

  void release(Call call) {
    if (call.bodyBytes() > FREE_BYTES) {
      synchronized (this) {
        Long held = byCall.remove(call);
        if (held != null) {
          byPath.merge(call.path(), -held, Long::sum);
        }
      }
    }
  }
}
