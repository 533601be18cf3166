package latchkey.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import latchkey.config.LabFile;
import latchkey.drill.LabDrill;
import latchkey.drill.PartRun;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.workload.Workload;
import latchkey.drill.workload.WorkloadFile;
import latchkey.lab.JavaCommand;
import latchkey.lab.JavaCommand.Cache;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.OneJvmLab;
import latchkey.lab.RecordedServer;
import latchkey.lab.demo.Demo;
import latchkey.model.Settings;

/**
 * The build runs this once, so that the JVM can record in an ahead-of-time cache the classes that
 * Latchkey needs (JEP 483), and how its methods behave under load (JEP 515). Every later start maps
 * the classes, already linked, and compiles the busy methods without profiling them first.
 */
public final class Rehearsal {
  private static final long LIMIT_SECONDS = 120;

  /** A smaller machine gets less load, or it would record how an overload behaves. */
  private static final double CPUS_FOR_FULL_LOAD = 16;

  /** Most of the workload's sessions are in its region, where it is the only server. */
  private static final String BUSIEST_SERVER = "central-server-0";

  /** Runs a command that ends with the rehearsal, however that ends. */
  public static final class WhileInputLasts {
    private WhileInputLasts() {}

    public static void main(String[] args) throws IOException {
      Thread.ofPlatform().start(() -> Main.main(args));
      System.in.readAllBytes();
      System.exit(0);
    }
  }

  private Rehearsal() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    // A rehearsal that hangs must not hang the build. What it has run so far is still recorded.
    CompletableFuture.delayedExecutor(LIMIT_SECONDS, SECONDS).execute(() -> System.exit(1));
    Workload workload = workload();
    var options = new LabOptions().servers(2, 1, 1).set("snapshot_interval", "1s");
    var server = new RecordedServer(Path.of(args[0]), BUSIEST_SERVER, WhileInputLasts.class);
    options.fleet(LabDrill.fleetOf(workload));
    try (Lab lab = OneJvmLab.up(Path.of(args[0]), options, server)) {
      Demo.rehearse(lab);
      server.restartRecording(lab.file());
      new PartRun(
              new Plan(workload, lab.file(), new Part(1, 1)),
              Settings.parse(options.settings()),
              false)
          .runAtOnce(Path.of(args[0], "load.history"));
      Main.run("status", "--lab", args[0]);
      Main.run("lab", "--help");
      server.stop();
      rehearseCommands(args[0], lab.file());
      server.awaitEnd();
    }
    System.exit(0);
  }

  private static Workload workload() throws IOException {
    Path file = Files.createTempFile("latchkey-rehearsal", ".json");
    try (InputStream in = requireNonNull(Rehearsal.class.getResourceAsStream("/rehearsal.json"))) {
      Files.copy(in, file, REPLACE_EXISTING);
      double scale = Math.min(1, Runtime.getRuntime().availableProcessors() / CPUS_FOR_FULL_LOAD);
      return WorkloadFile.read(file, scale, OptionalLong.empty());
    } finally {
      Files.delete(file);
    }
  }

  private static void rehearseCommands(String home, LabFile lab)
      throws IOException, InterruptedException {
    var words = new ArrayList<>(JavaCommand.recording("command", Cache.COMMAND));
    // With no profiles in the cache, a command compiles only what it runs. That saves it 60 ms.
    words.addAll(List.of("-XX:-AOTRecordTraining", CommandRehearsal.class.getName(), home));
    words.addAll(List.of(lab.jobs().getFirst().name(), lab.jobs().getLast().name()));
    words.add(lab.devices().getFirst().name());
    var command = new ProcessBuilder(words).inheritIO();
    // Whoever builds may have a real cluster in the environment, which this must not touch.
    command.environment().keySet().removeIf(name -> name.startsWith("LATCHKEY_"));
    command.environment().put("LATCHKEY_HOME", home);
    command.start().waitFor();
  }
}
