package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class DemoIT {
  /** The cluster, and the keeper. */
  private static final int PROCESSES = 19;

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;

  @Test
  void everyAnswerIsRightAndNothingIsLeft() throws IOException, InterruptedException {
    Launcher.Result demo = Launcher.run(dir, "demo");

    assertThat(demo.output())
        .contains("no (already_used)", "no (revoked)", "no (not_cut)", "Every answer was right")
        .doesNotContain("FAIL");
    assertThat(demo.status()).isZero();
    assertThat(Launcher.processesIn(dir)).isEmpty();
    assertThat(dir).isEmptyDirectory();
  }

  @ParameterizedTest(name = "SIGKILL: {0}")
  @ValueSource(booleans = {false, true})
  void aDemoThatIsEndedEarlyLeavesNoProcess(boolean killed)
      throws IOException, InterruptedException {
    Process demo = Launcher.command(dir, "demo").start();
    try {
      Patience.await(
          PATIENCE,
          () -> Launcher.processesIn(dir).size() == PROCESSES,
          () -> "no lab has started");
    } finally {
      (killed ? demo.destroyForcibly() : terminate(demo)).waitFor();
    }

    if (killed) {
      Patience.await(PATIENCE, () -> Launcher.processesIn(dir).isEmpty(), () -> "the lab runs on");
    }
    assertThat(Launcher.processesIn(dir)).isEmpty();
  }

  /** The JVM treats this as it treats Ctrl-C. */
  private static Process terminate(Process process) {
    process.toHandle().destroy();
    return process;
  }
}
