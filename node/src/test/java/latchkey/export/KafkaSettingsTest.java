package latchkey.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSettingsTest {
  private static final String LOGIN =
      "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required ";

  @TempDir Path dir;

  @Test
  void theFileOverridesTheDefaults() throws IOException {
    assertThat(read("compression.type=lz4\nacks=all\n" + LOGIN + "password=\"pässword\";"))
        .containsEntry("compression.type", "lz4")
        .containsEntry("acks", "all")
        .containsEntry("client.id", "latchkey-west-server-0")
        .hasEntrySatisfying("sasl.jaas.config", it -> assertThat(it).asString().contains("päss"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          acks=1 | acks must be all
          sasl.mechanism=OAUTHBEARER | OAUTHBEARER is not supported
          transactional.id=hunter2 | leave out transactional.id
          security.protocl=SSL | 'security.protocl' is not a setting
          hunter2 | one of the names is not a setting
          security.protocol=SSL ssl.key.password=hunter2 | the value of security.protocol
          linger.ms=hunter2 | the value of linger.ms
          bootstrap.servers= | bootstrap.servers is missing
          bootstrap.servers=hunter2 | bootstrap.servers must be like
          sasl.jaas.config=hunter2 required; | sasl.jaas.config must be like
          LOGIN password="a" hunter2"; | sasl.jaas.config must be like
          ssl.key.password=\\uhunter2 | cannot read
          """)
  void aMistakeIsNamedAndNoValueIsRepeated(String line, String problem) {
    assertThatThrownBy(() -> read(line.replace("LOGIN ", LOGIN)))
        .isInstanceOf(IOException.class)
        .hasNoCause()
        .hasMessageContainingAll("kafka.properties", problem)
        .hasMessageNotContaining("hunter2");
  }

  private Map<String, Object> read(String lines) throws IOException {
    Path file = dir.resolve("kafka.properties");
    Files.writeString(file, "bootstrap.servers=127.0.0.1:9093, [::1]:9093\n" + lines + "\n");
    return KafkaSettings.read(file, "west-server-0");
  }
}
