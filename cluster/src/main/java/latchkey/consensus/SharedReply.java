package latchkey.consensus;

import java.util.HashMap;
import java.util.Map;

/** An answer that many callers get, and that is therefore encoded only once. For the loop. */
public final class SharedReply {
  private final Object body;
  private final Map<Integer, byte[]> byLevel = new HashMap<>();

  /** The body is the record that the request is documented to give. */
  public SharedReply(Object body) {
    this.body = body;
  }

  /** Encodes it now, on any thread, before it is handed to the loop. */
  public SharedReply readyAt(int level) {
    encodedAt(level);
    return this;
  }

  /** Nobody may change the bytes. */
  byte[] encodedAt(int level) {
    return byLevel.computeIfAbsent(level, _ -> Reply.CODEC.encode(Reply.of(body, level), level));
  }
}
