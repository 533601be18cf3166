package org.apache.kafka.common.memory;

import java.nio.ByteBuffer;
import latchkey.export.KafkaReplies;

/**
 * Takes the place of the interface of this name in Kafka's client, which comes later on the class
 * path. The client gets the buffer for every reply from {@link #NONE}, and has no setting that
 * limits its size (KAFKA-4090). See journal/exporting-the-audit-log.md.
 */
public interface MemoryPool {
  MemoryPool NONE = new KafkaReplies();

  ByteBuffer tryAllocate(int bytes);

  void release(ByteBuffer buffer);

  long size();

  long availableMemory();

  boolean isOutOfMemory();
}
