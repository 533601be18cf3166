package latchkey.export;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;

/**
 * Bounds the replies that Kafka's client reads. It takes the first four bytes of any answer for a
 * length, so an alert of TLS asks for 352 MB, and a web server's greeting for 1.2 GB.
 */
public final class KafkaReplies implements MemoryPool {
  /** A producer's largest reply describes its one topic. */
  private static final int MAX_BYTES = 16 << 20;

  private static final AtomicLong REFUSED = new AtomicLong();

  /** How many replies this process has refused. */
  static long refused() {
    return REFUSED.get();
  }

  /** The client closes the connection when this throws, and dials again later. */
  @Override
  public ByteBuffer tryAllocate(int bytes) {
    if (bytes > MAX_BYTES) {
      REFUSED.incrementAndGet();
      throw new InvalidReceiveException("a reply of " + bytes + " bytes");
    }
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
