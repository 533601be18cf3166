package latchkey.lab;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import latchkey.config.LabFile;
import latchkey.lab.JavaCommand.Cache;
import latchkey.runtime.Patience;
import org.jspecify.annotations.Nullable;

/**
 * The server of a rehearsal that has a JVM to itself, so that its cache holds what a server uses
 * and nothing else. Its first run only leaves files for the recorded one to start from.
 */
public final class RecordedServer {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private final LabFolder folder;
  private final String id;
  private final Class<?> main;
  private @Nullable Process process;

  /**
   * @param main runs the command in its arguments, and exits when its input ends
   */
  public RecordedServer(Path labDir, String id, Class<?> main) {
    this.folder = new LabFolder(labDir);
    this.id = id;
    this.main = main;
  }

  String id() {
    return id;
  }

  void start() throws IOException {
    // If no new cache comes of this, servers start with none, and not with one that no longer fits.
    Files.deleteIfExists(Cache.SERVER.path());
    launch(JavaCommand.forRole("command"));
  }

  /** Returns once it serves again. */
  public void restartRecording(LabFile lab) throws IOException, InterruptedException {
    List<LabFile.Server> own = lab.servers().stream().filter(it -> it.id().equals(id)).toList();
    Path snapshots = folder.cluster().snapshotDir(id);
    Patience.await(
        LIMIT, () -> !filesIn(snapshots, ".*").isEmpty(), () -> id + " has written no snapshot");
    // A real start reads a base, which so small an estate gets only to mend a gap.
    for (File increment : filesIn(snapshots, "increment.*")) {
      Files.deleteIfExists(increment.toPath());
    }
    Patience.await(
        LIMIT, () -> !filesIn(snapshots, "base.*").isEmpty(), () -> id + " has written no base");
    stop();
    awaitEnd();
    launch(JavaCommand.recording("server", Cache.SERVER));
    try (var admin = new Admin(lab)) {
      admin.await(own, Set.of("current"), 0, LIMIT, () -> {});
    }
  }

  /** It then writes its cache, which takes some seconds. */
  public void stop() throws IOException {
    requireNonNull(process).getOutputStream().close();
  }

  public void awaitEnd() throws InterruptedException {
    requireNonNull(process).waitFor();
  }

  private void launch(List<String> java) throws IOException {
    var builder = new ProcessBuilder(java).inheritIO().redirectInput(Redirect.PIPE);
    String config = folder.cluster().config(id).toString();
    builder.command().addAll(List.of(main.getName(), "server", "--config", config));
    process = builder.start();
  }

  private static List<File> filesIn(Path dir, String pattern) {
    File[] files = dir.toFile().listFiles((_, name) -> name.matches(pattern + "\\.snapshot"));
    return files == null ? List.of() : List.of(files);
  }
}
