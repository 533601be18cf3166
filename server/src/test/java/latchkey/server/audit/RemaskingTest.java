package latchkey.server.audit;

import latchkey.audit.Stored;
import latchkey.audit.Batch;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.audit.Records;
import latchkey.model.Shipped;
import org.junit.jupiter.api.Test;

class RemaskingTest {
  private final Remasking remasking = new Remasking(Platforms.NONE);

  @Test
  void anOldCommandIsReadByItsDevicesGrammar() {
    String old = record("enable secret abc; reload");
    var nexus =
        new Remasking(device -> Shipped.named(device.equals("d") ? "nxos" : "ios").grammar());

    assertThat(nexus.apply(old)).isEqualTo(record("enable secret [secret]; reload"));
    assertThat(remasking.apply(old)).isEqualTo(record("enable secret [secret]"));
  }

  @Test
  void aSecretIsMaskedOnceAndTheRestOfTheRecordStays() {
    String masked = remasking.apply(record("username b\\u00f6b$1 password \\\"hunter2\\\""));

    assertThat(masked).isEqualTo(record("username b\\u00F6b$1 password [secret]"));
    assertThat(remasking.apply(masked)).isEqualTo(masked);
  }

  @Test
  void aRecordWithNoSecretKeepsItsBytesHoweverLong() {
    String record = record("echo \\\",\\\"run\\\":\\\" $1 " + "\\\\x\\u00e9".repeat(100_000));

    assertThat(remasking.apply(record)).isEqualTo(record);
  }

  @Test
  void aValueThatCannotBeReadIsWithheldAndStopsNothing() {
    assertThat(remasking.apply(record("password \\q hunter2"))).isEqualTo(record("[damaged]"));
  }

  @Test
  void theShortCutOfABatchMasksWhatEachRecordWould() {
    List<String> commands = List.of("show version", "enable secret abc", "show run", "a \\\" key x", "copy ftp://b:pw@h/x y");
    Batch batch = Batch.of(commands.stream().map(it -> Stored.parse(record(it))).toList());
    assertThat(remasking.apply(batch).lines().lines()).containsExactly(
        record("show version"), record("enable secret [secret]"), record("show run"), remasking.apply(record(commands.get(3))), record("copy ftp://b:[secret]@h/x y"));
  }

private static String record(String command) {
    String fields = Records.command("a", "d") + ",\"command\":\"" + command + '"';
    return Records.of("s", "0old", 1, 0, fields).json();
  }
}
