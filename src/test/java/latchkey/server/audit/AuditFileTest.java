package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class AuditFileTest {
  @TempDir Path dir;

  @Test
  void aRecordIsInTheFileWhenItCompletes() throws IOException {
    try (var audit = open()) {
      audit.record("account", "user", "alice", "port", "").join();
      assertThat(lines().getFirst().replaceFirst("\\d{4}-.{14}\\.\\d{3}Z", "T"))
          .isEqualTo(
              """
              {"v":1,"time":"T","server":"west-server-0","event":"account","user":"alice"}\
              """);
    }
  }

  @Test
  void aUsersTextStaysOneValueOnOnePrintableLine() throws IOException {
    String text = "a\"},\n{\"event\":\"mark\"}\r\u001b[2J\u009b\u2028é\ud800";
    try (var audit = open()) {
      audit.record("account", "user", text).join();
    }
    assertThat(lines()).singleElement().asString().matches("[ -~]+");
    assertThat(JsonMapper.shared().readTree(lines().getFirst()).get("user").asString())
        .isEqualTo(text);
  }

  @Test
  void closingWritesWhatManyThreadsQueued() throws IOException {
    try (var audit = open()) {
      IntStream.range(0, 20_000).parallel().forEach(n -> audit.record("account", "n", "#" + n));
    }
    assertThat(lines().stream().distinct().count()).isEqualTo(20_000);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFullDiskAcknowledgesNothingUntilItHasRoom() throws IOException {
    Path file = Files.createSymbolicLink(dir.resolve(RotatingFile.CURRENT), Path.of("/dev/full"));
    try (var audit = open()) {
      assertThatThrownBy(audit.record("lost")::join).hasCauseInstanceOf(IOException.class);
      Files.delete(file);
      audit.record("kept").join();
    }
    assertThat(lines()).singleElement().asString().contains("kept");
  }

  @Test
  void anUnusableDirectoryStopsTheStartAndIsNamed() throws IOException {
    Path file = Files.createFile(dir.resolve("a file"));
    assertThatIOException()
        .isThrownBy(() -> AuditFile.open(AuditFile.Options.in(file), "west-server-0"))
        .withMessageStartingWith("cannot open the audit log in " + file);
  }

  @Test
  void syslogGetsEachLineAndALongOneCutShort() throws IOException {
    try (var collector = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout(30_000);
      var address = (InetSocketAddress) collector.getLocalSocketAddress();
      try (var audit = AuditFile.open(new AuditFile.Options(dir, 1 << 20, 2, address), "s1")) {
        audit.record("account", "command", "x ".repeat(10_000));
        audit.record("mint", "device", "r1");
      }
      assertThat(receive(collector)).hasSize(Syslog.MAX_MESSAGE_BYTES);
      assertThat(receive(collector))
          .matches("<110>1 \\S+Z s1 latchkey - mint - \\{.*")
          .endsWith(" - " + lines().getLast());
    }
  }

  private AuditFile open() throws IOException {
    return AuditFile.open(AuditFile.Options.in(dir), "west-server-0");
  }

  private List<String> lines() throws IOException {
    return Files.readAllLines(dir.resolve(RotatingFile.CURRENT));
  }

  private static String receive(DatagramSocket collector) throws IOException {
    var datagram = new DatagramPacket(new byte[65_536], 65_536);
    collector.receive(datagram);
    return new String(datagram.getData(), 0, datagram.getLength(), US_ASCII);
  }
}
