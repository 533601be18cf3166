package latchkey.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.lab.JavaCommand;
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

  public static void main(String[] args) throws IOException, InterruptedException {
    // A rehearsal that hangs must not hang the build. What it has run so far is still recorded.
    CompletableFuture.delayedExecutor(LIMIT_SECONDS, SECONDS).execute(() -> System.exit(1));
    var options = new LabOptions().set("snapshot_interval", "1s");
    try (Lab lab = OneJvmLab.up(Path.of(args[0]), options)) {
      Demo.rehearse(lab);
      run("status", "--lab", args[0]);
      String device = lab.file().devices().getFirst().name();
      run("token", "--lab", args[0], device);
      run("lab", "--help");
      // A JVM loads all of its cache before it starts, so an engineer's commands get a small one.
      runApart(
          JavaCommand.forRole("command"),
          args[0],
          "login",
          lab.file().jobs().getFirst().name(),
          "--lab",
          args[0]);
      runApart(JavaCommand.recording("latchkey-token.aot"), args[0], "token", device);
    }
    System.exit(0);
  }

  private static void runApart(List<String> java, String home, String... args)
      throws IOException, InterruptedException {
    var command = new ProcessBuilder(new ArrayList<>(java)).inheritIO();
    command.command().add(Main.class.getName());
    command.command().addAll(List.of(args));
    // Whoever builds may have a real cluster in the environment, which this must not touch.
    command.environment().keySet().removeIf(name -> name.startsWith("LATCHKEY_"));
    command.environment().put("LATCHKEY_HOME", home);
    command.start().waitFor();
  }

  private static void run(String... args) {
    Commands.parserFor(args).execute(args);
  }
}
