package latchkey.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the check in {@code independent-check/}, which shares no code with the product. */
class IndependentCheckIT {
  private static final String FOLDER = "independent-check";

  @TempDir(cleanup = ON_SUCCESS)
  Path dir;

  @Test
  void itsCheckerCatchesEachKindOfViolation() throws Exception {
    assertPasses(new ProcessBuilder("python3", "-m", "unittest").directory(new File(FOLDER)));
  }

  @Test
  void everyPromiseHoldsUnderFaults() throws Exception {
    String records = dir.resolve("records").toString();
    var check = new ProcessBuilder("python3", FOLDER + "/check.py", "short", "--dir", records);
    check.environment().put("LATCHKEY_COMMAND", Launcher.inShell(dir));
    assertPasses(check);
  }

  private void assertPasses(ProcessBuilder python) throws IOException, InterruptedException {
    Path output = dir.resolve("output.txt");
    Process process = python.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      boolean ended = process.waitFor(20, MINUTES);
      String printed = Files.readString(output);
      System.out.print(printed);
      assertThat(ended && process.exitValue() == 0).withFailMessage("%s", printed).isTrue();
    } finally {
      process.destroyForcibly();
      Launcher.processesIn(dir).forEach(ProcessHandle::destroyForcibly);
    }
  }
}
