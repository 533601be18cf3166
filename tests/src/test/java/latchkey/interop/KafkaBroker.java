package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import latchkey.export.Certificates;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A real Kafka broker, from the tests' class path, that asks for TLS and a password. */
final class KafkaBroker extends Daemon {
  static final String PASSWORD = "correct-horse-battery";

  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  private final Certificates certificates;
  private final Path settings;

  KafkaBroker(Path dir, Certificates certificates) throws IOException, InterruptedException {
    super(dir);
    this.certificates = certificates;
    Path keys =
        Files.writeString(
            dir.resolve("keys.pem"),
            Files.readString(certificates.sinkKey()) + Files.readString(certificates.sink()));
    settings =
        Files.writeString(
            dir.resolve("server.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=CLIENTS://%1$s:%2$d,CONTROLLER://%1$s:%3$d,PEERS://%1$s:%4$d
            listener.security.protocol.map=CLIENTS:SASL_SSL,CONTROLLER:PLAINTEXT,PEERS:PLAINTEXT
            controller.quorum.voters=1@%1$s:%3$d
            controller.listener.names=CONTROLLER
            inter.broker.listener.name=PEERS
            sasl.enabled.mechanisms=PLAIN
            listener.name.clients.plain.sasl.jaas.config=%5$s user_latchkey="%6$s";
            ssl.keystore.type=PEM
            ssl.keystore.location=%7$s
            log.dirs=%8$s
            num.partitions=3
            log.cleaner.enable=false
            broker.heartbeat.interval.ms=500
            broker.session.timeout.ms=4000
            """
                .formatted(
                    HOST,
                    port,
                    freePort(),
                    freePort(),
                    LOGIN,
                    PASSWORD,
                    keys,
                    dir.resolve("data")));
    Process format =
        launch(
            java(
                "kafka.tools.StorageTool",
                "format",
                "--cluster-id=" + Uuid.randomUuid(),
                "--config=" + settings));
    assertThat(format.waitFor()).as(this::log).isZero();
  }

  @Override
  List<String> command() {
    return java("kafka.Kafka", settings.toString());
  }

  /** A client's properties file. */
  String properties(String password) {
    return """
      bootstrap.servers=%s
      security.protocol=SASL_SSL
      sasl.mechanism=PLAIN
      sasl.jaas.config=%s username="latchkey" password="%s";
      ssl.truststore.type=PEM
      ssl.truststore.location=%s
      """
        .formatted(address(), LOGIN, password, certificates.ca());
  }

  /** Everything that the topic holds now. */
  List<ConsumerRecord<String, String>> messages(String topic) throws IOException {
    var client = new Properties();
    client.load(new StringReader(properties(PASSWORD)));
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(client, text, text)) {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(it -> new TopicPartition(topic, it.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long count = consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
      var messages = new ArrayList<ConsumerRecord<String, String>>();
      Patience.await(
          TestFleet.PATIENCE,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(messages::add);
            return messages.size() >= count;
          },
          () -> "only " + messages.size() + " of " + count + " messages were read");
      return messages;
    }
  }

  private static List<String> java(String... mainAndArguments) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=warn",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(mainAndArguments));
    return command;
  }
}
