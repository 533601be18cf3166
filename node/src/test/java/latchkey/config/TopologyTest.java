package latchkey.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  static final Path EXAMPLE = Path.of("examples/topology.yaml");

  @TempDir Path dir;

  @Test
  void theExampleNamesEveryProcessAndFillsInTheUsualPorts() throws IOException {
    Topology topology = Topology.read(EXAMPLE);

    assertThat(topology.members()).hasSize(12);
    Topology.Member member = topology.regions().get(2).stores().get(1);
    assertThat(member.identity().id()).isEqualTo("east-store-0-1");
    assertThat(member.address()).hasToString("b.east.example.net:7400");
    assertThat(member.listen()).isEqualTo("0.0.0.0");
    assertThat(topology.servers().getFirst().tacacs().port()).isEqualTo(49);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          proxy_senders | proxy_sender | 5 | unknown key 'proxy_sender'
          proxy_senders: | kafka: {topic: a b, properties: p} # | 5 | a topic's name is
          proxy_senders: | kafka: {topic: audit} # | 5 | 'properties' is missing
          proxy_senders: | syslog_tls: {collector: 'x:1', key: k} # | 5 | give both
          ceiling: 4h | ceiling: 4 | 3 | staleness_ceiling
          staleness_ceiling | ceiling | 3 | no setting ceiling
          192.0.2.0/28 | lb.example.net | 5 | An address is written like
          port: 7401 | port: 7400 | 24 | east-directory already uses a.east.example.net:7400
          port: 7401 | port: 70000 | 22 | not a port
          port: 7401 | port: 1, port: 2 | 22 | given twice
          port: 7401 | via: {north: 'x:1'} | 22 | no region 'north'
          , {host: c.west.example.net} | "" | 10 | three members, not 2
          {host: dir.west.example.net} | {port: 1} | 8 | 'host' is missing
          {host: dir.west.example.net} | dir.west | 8 | must hold keys and values
          dir.west.example.net | dir west | 8 | not a host name
          name: east | name: west | 7 | three regions, with different names
          name: east | name: east: x | 21 | mapping values are not allowed
          """)
  void anErrorNamesItsFileAndLine(String good, String bad, int line, String problem)
      throws IOException {
    Path file =
        Files.writeString(dir.resolve("t.yaml"), Files.readString(EXAMPLE).replace(good, bad));

    assertThatThrownBy(() -> Topology.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(file + ":" + line + ": ")
        .hasMessageContaining(problem);
  }

  @Test
  void aFileSavedOnWindowsReadsLikeACleanOne() throws IOException {
    String text = Files.readString(EXAMPLE).replace("\n", "\r\n");
    Topology clean = Topology.read(EXAMPLE);

    assertThat(Topology.read(Files.writeString(dir.resolve("8"), "\uFEFF" + text)))
        .isEqualTo(clean);
    assertThat(Topology.read(Files.writeString(dir.resolve("16"), text, UTF_16))).isEqualTo(clean);
  }

  @Test
  void aSectionWhoseLinesAreAllCommentedOutHasItsDefaults() throws IOException {
    String text = Files.readString(EXAMPLE).replaceAll("(staleness_ceiling|proxy_senders)", "# $1");

    Topology topology = Topology.read(Files.writeString(dir.resolve("t.yaml"), text));

    assertThat(topology.settings()).isEmpty();
    assertThat(topology.serverOptions()).isEqualTo(ServerOptions.DEFAULT);
  }

  @Test
  void singleSignOnNeedsASecondFactorOrTheOperatorsWord() throws IOException {
    String text =
        Files.readString(EXAMPLE)
            .replace(
                "proxy_senders",
                "oidc: {MORE issuer: 'https://sso', client_id: lk}\n  proxy_senders");
    Path file = Files.writeString(dir.resolve("t.yaml"), text.replace("MORE", ""));
    assertThatThrownBy(() -> Topology.read(file)).hasMessageContaining("second factor");
    for (String more : List.of("require_amr: [mfa],", "provider_requires_second_factor: true,")) {
      assertThat(
              Topology.read(Files.writeString(file, text.replace("MORE", more)))
                  .serverOptions()
                  .oidc())
          .isPresent();
    }
  }

  @Test
  void anExportersRelativePathsStartAtEachServersOwnFolder() throws IOException {
    String sinks =
        """
        kafka: {topic: audit, properties: kafka.properties}
          syslog_tls: {collector: "logs:6514", ca: /etc/ca.pem, certificate: c.pem, key: c.key, max_message_bytes: 8192}
          proxy_senders\
        """;
    String text = Files.readString(EXAMPLE).replace("proxy_senders", sinks);
    Topology topology = Topology.read(Files.writeString(dir.resolve("t.yaml"), text));
    Path server = Files.createDirectory(dir.resolve("server"));
    String written = Yaml.format(Map.of("server_options", topology.serverOptions().document()));
    Path config = Files.writeString(server.resolve("config.yaml"), written);

    ServerOptions options = ServerOptions.in(Yaml.read(config), Yaml::path);

    assertThat(options.kafka())
        .contains(new KafkaOptions("audit", server.resolve("kafka.properties")));
    assertThat(options.syslogTls())
        .contains(
            new SyslogTlsOptions(
                new Endpoint("logs", 6514),
                Optional.of(Path.of("/etc/ca.pem")),
                Optional.of(server.resolve("c.pem")),
                Optional.of(server.resolve("c.key")),
                8192));
  }

  @Test
  void anIpv6EndpointIsWrittenAsItIsRead() {
    assertThat(Endpoint.parse("[2001:db8::1]:49"))
        .isEqualTo(new Endpoint("2001:db8::1", 49))
        .hasToString("[2001:db8::1]:49");
  }
}
