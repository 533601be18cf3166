package latchkey.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.OneJvmLab;
import latchkey.lab.demo.Demo;

/**
 * The build runs this once, so that the JVM can record the classes that Latchkey needs in an
 * ahead-of-time cache (JEP 483). Every later start maps them, already loaded and linked.
 */
public final class Rehearsal {
  private static final long LIMIT_SECONDS = 120;

  private Rehearsal() {}

  public static void main(String[] args) throws IOException {
    // A rehearsal that hangs must not hang the build. What it has run so far is still recorded.
    CompletableFuture.delayedExecutor(LIMIT_SECONDS, SECONDS).execute(() -> System.exit(1));
    var options = new LabOptions().set("snapshot_interval", "1s");
    try (Lab lab = OneJvmLab.up(Path.of(args[0]), options)) {
      Demo.rehearse(lab);
      run("status", "--lab", args[0]);
      run("token", "--lab", args[0], lab.file().devices().getFirst().name());
      run("lab", "--help");
    }
    System.exit(0);
  }

  private static void run(String... args) {
    Commands.parserFor(args).execute(args);
  }
}
