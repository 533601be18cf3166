package latchkey.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import latchkey.config.Endpoint;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpIT {
  @Test
  void aServerWarmsUpUnauditedAndIsCurrentOnlyOnceItsPortsAreOpen(@TempDir Path dir)
      throws IOException {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1))) {
      LabFile.Server server = lab.file().servers().getFirst();
      List<String> ids = List.of(server.id());
      InetSocketAddress tacacs = Endpoint.parse(server.tacacs()).resolve();
      lab.kill(ids, false);
      int logged = Files.readString(lab.log(server.id())).length();

      lab.start(ids);
      lab.awaitServing(ids, Duration.ofSeconds(60));

      new Socket(tacacs.getAddress(), tacacs.getPort()).close();
      assertThat(Files.readString(lab.log(server.id())).substring(logged))
          .containsPattern("with [1-9][0-9]* of 200 sessions");
      assertThat(Path.of(server.auditDir(), "audit.jsonl")).content().doesNotContain("warm-up");
    }
  }
}
