package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import latchkey.config.LabFile;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.link.Pem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The runbook's move of a member and renewal of certificates, with no restart of the others. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class MovingIT {
  private static final Path WORKLOAD = Path.of("src/test/resources/workloads/moving.json");
  private static final FleetSize FLEET = new FleetSize(300, 40, 20, List.of(1.0, 1.0, 1.0));

  @TempDir Path dir;

  @Test
  void noRequestFailsWhileMembersMoveAndEveryCertificateIsRenewed() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().brief().servers(1).fleet(FLEET))) {
      var operator = new Operator(lab, dir);
      List<LabFile.Region> regions = lab.file().regions();
      List<String> witness = regions.getFirst().stores().stream().map(it -> it.id()).toList();
      // The load reads the authorities once.
      operator.rotate("authority", "add");
      operator.issue();

      try (var load = new CheckedLoad(dir, WORKLOAD, LabFile.in(dir))) {
        // The moved members then show certificates that no process trusted at its start.
        operator.rotate("authority", "use");
        operator.move(lab.leader(witness).orElseThrow(), freePort());
        operator.rotate("authority", "drop");
        operator.move(regions.getLast().directory().id(), freePort());
        assertThat(load.isRunning()).as("the load lasted as long as the work").isTrue();
        load.check(operator, "P1", "P2", "P3", "P6", "P11");
      }

      JsonNode operations =
          JsonMapper.shared().readTree(dir.resolve("report.json")).get("operations");
      assertThat(operations)
          .isNotEmpty()
          .allMatch(it -> it.get("timeouts").asLong() + it.get("unavailable").asLong() == 0);
      for (LabFile.Server server : lab.file().servers()) {
        assertThat(shownBy(URI.create(server.api().toString())))
            .isEqualTo(
                Pem.readCertificates(dir.resolve(server.id() + "/keys/renewed-api.pem"))
                    .getFirst());
      }
    }
  }

  private Certificate shownBy(URI api) throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(dir.resolve("ca.pem").toFile())
                .build();
    try (var socket =
        (SSLSocket) tls.context().getSocketFactory().createSocket(api.getHost(), api.getPort())) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
