package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.audit.Batch;
import latchkey.audit.Records;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Only root can mount a folder with {@code noexec}. The temporary folder here is a plain file, from
 * which no library can be run either. A JVM loads a library once, so each case has its own.
 */
class ZstandardTest {
  @TempDir Path dir;

  @Test
  void aProcessWithAnAuditLogCompressesWithoutATemporaryFolder() throws Exception {
    assertThat(outputOfCompressing(dir.resolve("audit").toString())).contains("It compresses.");
  }

  @Test
  void theLibraryLeftToItselfDoesNot() throws Exception {
    assertThat(outputOfCompressing("")).contains("Cannot unpack").doesNotContain("It compresses.");
  }

  private String outputOfCompressing(String auditDir) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + Files.createFile(dir.resolve("tmp")),
                "-cp",
                System.getProperty("java.class.path"),
                Compressing.class.getName(),
                auditDir)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  /** Compresses through an audit log if it is given a folder, and otherwise directly. */
  static final class Compressing {
    private Compressing() {}

    public static void main(String[] args) throws IOException {
      if (!args[0].isEmpty()) {
        try (var shelf =
            new Shelf(Files.createDirectory(Path.of(args[0])), 1 << 20, Space.sampled())) {
          shelf.open();
          var batch = Batch.of(List.of(Records.of("s", "r", 1, 0, Records.command("a", "d"))));
          shelf.pack("audit-s-r-000000000001.jsonl.zst").add(batch);
        }
      } else {
        Zstd.compress(new byte[1000]);
      }
      System.out.println("It compresses.");
    }
  }
}
