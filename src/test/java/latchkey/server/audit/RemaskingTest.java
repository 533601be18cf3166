package latchkey.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import latchkey.audit.Records;
import org.junit.jupiter.api.Test;

class RemaskingTest {
  @Test
  void aSecretIsMaskedOnceAndTheRestOfTheRecordStays() {
    String masked = Remasking.apply(record("username b\\u00f6b$1 password \\\"hunter2\\\""));

    assertThat(masked).isEqualTo(record("username b\\u00F6b$1 password [secret]"));
    assertThat(Remasking.apply(masked)).isEqualTo(masked);
  }

  @Test
  void aRecordWithNoSecretKeepsItsBytesHoweverLong() {
    String record = record("echo \\\",\\\"run\\\":\\\" $1 " + "\\\\x\\u00e9".repeat(100_000));

    assertThat(Remasking.apply(record)).isEqualTo(record);
  }

  @Test
  void aValueThatCannotBeReadIsWithheldAndStopsNothing() {
    assertThat(Remasking.apply(record("password \\q hunter2"))).isEqualTo(record("[damaged]"));
  }

  private static String record(String command) {
    String fields = Records.command("a", "d") + ",\"command\":\"" + command + '"';
    return Records.of("s", "0old", 1, 0, fields).json();
  }
}
