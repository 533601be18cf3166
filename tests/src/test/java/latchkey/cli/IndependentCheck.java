package latchkey.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs the check in {@code independent-check/}, which shares no code with the product. */
record IndependentCheck(Path dir) {
  private static final String FOLDER = "independent-check";

  void passesItsOwnTests() throws IOException, InterruptedException {
    assertPasses(new ProcessBuilder("python3", "-m", "unittest").directory(new File(FOLDER)));
  }

  void passes(String command) throws IOException, InterruptedException {
    String records = dir.resolve("records").toString();
    var check = new ProcessBuilder("python3", FOLDER + "/check.py", command, "--dir", records);
    check.environment().put("LATCHKEY_COMMAND", Launcher.inShell(dir));
    assertPasses(check);
  }

  private void assertPasses(ProcessBuilder python) throws IOException, InterruptedException {
    Path output = dir.resolve("output.txt");
    Process process = python.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      boolean ended = process.waitFor(15, MINUTES);
      String printed = Files.readString(output);
      System.out.print(printed);
      assertThat(ended && process.exitValue() == 0).withFailMessage("%s", printed).isTrue();
    } finally {
      process.destroyForcibly();
      Launcher.processesIn(dir).forEach(ProcessHandle::destroyForcibly);
    }
  }
}
