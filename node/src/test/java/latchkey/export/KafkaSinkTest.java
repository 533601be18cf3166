package latchkey.export;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import latchkey.audit.Batch;
import latchkey.audit.Records;
import latchkey.config.KafkaOptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSinkTest {
  @TempDir Path dir;

  /** The answers are an alert of TLS, and "HTTP/1.1". Each would be taken for a huge length. */
  @ParameterizedTest
  @CsvSource({
    "PLAINTEXT, 15030300020250",
    "SASL_PLAINTEXT, 15030300020250",
    "PLAINTEXT, 485454502f312e31"
  })
  void aPortThatSpeaksAnotherProtocolGetsNoMemoryAndIsNamed(String protocol, String answer)
      throws IOException {
    try (var port = new ServerSocket(0, 9, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.ofPlatform().daemon().start(() -> answerAll(port, HexFormat.of().parseHex(answer)));
      Path properties = dir.resolve("kafka.properties");
      Files.writeString(
          properties,
          """
          bootstrap.servers=127.0.0.1:%d
          security.protocol=%s
          max.block.ms=3000
          sasl.mechanism=PLAIN
          sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \
          username="a" password="b";
          """
              .formatted(port.getLocalPort(), protocol));
      var batch = Batch.of(List.of(Records.of("s", "r", 1, 0, Records.command("a", "d"))));

      try (var sink = new KafkaSink(new KafkaOptions("audit", properties), "s")) {
        assertThatThrownBy(() -> sink.send(batch))
            .hasMessageContaining("answered in another protocol");
      }
    }
  }

  private static void answerAll(ServerSocket port, byte[] answer) {
    while (!port.isClosed()) {
      try (Socket client = port.accept()) {
        client.getOutputStream().write(answer);
        client.getInputStream().readAllBytes();
      } catch (IOException ended) {
        // The client dials again, or the test is over.
      }
    }
  }
}
