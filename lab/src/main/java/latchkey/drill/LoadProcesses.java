package latchkey.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import latchkey.drill.history.Clock;
import latchkey.drill.history.History;
import latchkey.drill.load.plan.Part;

/** The parts of a load as child processes, each with its own descriptors, heap and history file. */
final class LoadProcesses implements AutoCloseable {

  /** Open sessions outlive many collections, and G1 stops every thread while it copies them. */
  private static final List<String> PAUSELESS =
      List.of(
          "-XX:-UseG1GC",
          "-XX:-UseSerialGC",
          "-XX:+UseZGC",
          "-XX:SoftMaxHeapSize=" + Math.min(768 << 20, Runtime.getRuntime().maxMemory() / 2));

  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Path> histories = new ArrayList<>();

  /** Ctrl-C does not reach another session. */
  private final Thread killAtExit = new Thread(() -> processes.forEach(Process::destroyForcibly));

  LoadProcesses() {
    Runtime.getRuntime().addShutdownHook(killAtExit);
  }

  /**
   * Launches a JVM with this one's flags. The arguments are a main class and what it takes.
   *
   * <p>Each gets a session of its own, as each process of a lab has. Linux may share CPUs out by
   * session, and the whole load would then weigh no more than one idle follower.
   */
  void launch(List<String> arguments, Part part, Path folder) throws IOException {
    histories.add(folder.resolve("load-" + part.number() + ".history"));
    var command = new ArrayList<>(List.of("setsid"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(PAUSELESS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(arguments);
    command.addAll(List.of("--part=" + part, "--history=" + histories.getLast()));
    processes.add(
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
  }

  /** Waits until every part is prepared, and gives them all one time zero. */
  Clock start() throws IOException {
    for (Process process : processes) {
      if (process.inputReader(UTF_8).lines().noneMatch(PartRun.READY::equals)) {
        throw new IllegalStateException("a load process failed while preparing");
      }
    }
    long startS = Math.ceilDiv(Clock.epochUs() + PartRun.LAYOUT_US, Clock.SECOND);
    for (Process process : processes) {
      process.outputWriter(UTF_8).append(startS + "\n").flush();
    }
    return new Clock(startS * Clock.SECOND);
  }

  /** Each completes when a part ends, exceptionally if it failed. */
  List<CompletableFuture<Void>> exits() {
    return processes.stream()
        .map(it -> it.onExit().thenAccept(LoadProcesses::requireSuccess))
        .toList();
  }

  History history() {
    return History.open(histories);
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    try {
      Runtime.getRuntime().removeShutdownHook(killAtExit);
    } catch (IllegalStateException exiting) {
      // The hook has started, and finds them gone.
    }
  }

  private static void requireSuccess(Process ended) {
    if (ended.exitValue() != 0) {
      throw new IllegalStateException("a load process failed with status " + ended.exitValue());
    }
  }
}
