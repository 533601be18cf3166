package latchkey.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import latchkey.config.JsonFiles;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
  private static final List<String> SLEEPER = List.of("sleeper");

  private LabFolder folder;
  private Processes processes;

  @BeforeEach
  void launch(@TempDir Path dir) throws IOException {
    folder = new LabFolder(dir);
    folder.createControls();
    processes = new Processes(folder);
    processes.launch("sleeper", List.of("sleep", "600"));
  }

  @AfterEach
  void kill() {
    processes.kill(SLEEPER);
  }

  @Test
  void aPausedProcessCanStillBeKilled() {
    Pid pid = processes.pid("sleeper").orElseThrow();
    processes.setPaused(SLEEPER, true);
    Patience.await(
        Duration.ofSeconds(30), () -> status(pid).contains("T (stopped)"), () -> status(pid));

    processes.kill(SLEEPER);

    assertThat(pid.running()).isFalse();
    assertThatThrownBy(() -> processes.setPaused(SLEEPER, false))
        .hasMessageContaining("not running");
  }

  @Test
  void onlyAProcessThatIsGoneHasSurelyEnded() {
    Pid pid = processes.pid("sleeper").orElseThrow();
    assertThat(pid.hasSurelyEnded()).isFalse();

    processes.kill(SLEEPER);

    assertThat(pid.hasSurelyEnded()).isTrue();
  }

  @Test
  void aProcessThatOnlyHasTheSameNumberIsLeftAlone() {
    Pid stranger = processes.pid("sleeper").orElseThrow();
    var earlier = new Pid(stranger.number(), stranger.boot(), stranger.startTicks() - 1);
    JsonFiles.write(folder.control("gone.pid.json"), earlier);

    processes.kill(List.of("gone"));

    assertThat(processes.pid("gone")).isEmpty();
    assertThat(stranger.running()).isTrue();
  }

  private static String status(Pid pid) {
    try {
      return Files.readString(Path.of("/proc/" + pid.number() + "/status"));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
