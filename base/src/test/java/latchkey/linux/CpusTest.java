package latchkey.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CpusTest {
  /** Prints the CPUs of a thread that was running before the process left some. */
  static final class OneOfACrowd {
    private OneOfACrowd() {}

    public static void main(String[] args) throws Exception {
      try (ExecutorService other = Executors.newSingleThreadExecutor()) {
        other.submit(Cpus::allowed).get();
        Cpus.leaveAQuarter();
        System.out.print(Arrays.toString(other.submit(Cpus::allowed).get()));
      }
    }
  }

  @Test
  void everyThreadLeavesTheFirstQuarter() throws Exception {
    int[] all = Cpus.allowed();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                OneOfACrowd.class.getName())
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo(Arrays.toString(Arrays.copyOfRange(all, all.length / 4, all.length)));
  }
}
