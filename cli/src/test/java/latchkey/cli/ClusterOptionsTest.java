package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import latchkey.config.LabFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterOptionsTest {
  @Test
  void aServerThatIsNamedBesideALabIsRead(@TempDir Path dir) throws IOException {
    Files.writeString(
        LabFile.in(dir),
        """
        {"ca": "ca.pem", "admin_key": "key", "regions": [], "engineers": [], "jobs": [], "devices": []}
        """);
    var options = new ClusterOptions();
    new CommandLine(options).parseArgs("--lab", dir.toString(), "--server", "nonsense");

    assertThatIllegalArgumentException()
        .isThrownBy(options::connect)
        .withMessageEndingWith("not nonsense");
  }
}
