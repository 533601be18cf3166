package latchkey.export;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.config.KafkaOptions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic. A record is confirmed once every in-sync replica has it.
 *
 * <p>A message's key is its record's number, so a copy lands in the same partition, and compaction
 * removes nothing but copies. Its timestamp is the time of sending: with the record's own, the
 * topic's retention could delete a backlog before anyone had read it.
 */
final class KafkaSink implements Sink {
  private static final String NOT_KAFKA =
      "a broker's port answered in another protocol, such as TLS. Check security.protocol and bootstrap.servers: ";

  private final long refusedBefore = KafkaReplies.refused();
  private final String topic;
  private final Map<String, Object> settings;
  private final AtomicLong unanswered = new AtomicLong();
  private @Nullable Producer<String, String> producer;
  private volatile @Nullable Exception failure;
  private Ranges sent = Ranges.NONE;

  KafkaSink(KafkaOptions options, String server) throws IOException {
    topic = options.topic();
    settings = KafkaSettings.read(options.properties(), server);
  }

  @Override
  public void send(Batch batch) throws IOException {
    if (producer == null) {
      producer = new KafkaProducer<>(settings);
    }
    for (Stored record : batch.records()) {
      String key = record.server() + '/' + record.run() + '/' + record.seq();
      unanswered.incrementAndGet();
      producer.send(new ProducerRecord<>(topic, key, record.json()), this::answered);
      check();
    }
    sent = sent.plus(batch.ranges());
  }

  @Override
  public Ranges confirm() throws IOException {
    if (producer != null) {
      producer.flush();
    }
    boolean allAnswered = unanswered.get() == 0;
    check();
    if (!allAnswered) {
      return Ranges.NONE;
    }
    Ranges confirmed = sent;
    sent = Ranges.NONE;
    return confirmed;
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  private void answered(RecordMetadata unused, @Nullable Exception refusal) {
    if (refusal != null) {
      failure = refusal;
    }
    unanswered.decrementAndGet();
  }

  private void check() throws IOException {
    if (failure != null) {
      String hint = KafkaReplies.refused() > refusedBefore ? NOT_KAFKA : "";
      throw new IOException(hint + "topic " + topic, failure);
    }
  }
}
