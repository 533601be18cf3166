package latchkey.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import latchkey.config.JsonFiles;
import latchkey.linux.OtherProcess;
import latchkey.runtime.Patience;

/** Launches and signals a lab's JVMs. It acts only on processes that it has a pid file for. */
final class Processes {
  private static final Duration DEATH = Duration.ofSeconds(60);

  private final LabFolder folder;
  private final Map<String, Handicaps> handicaps = new ConcurrentHashMap<>();

  /** A drill asks for every process four times a second. None is launched again while it runs. */
  private final Map<String, Pid> lastSeen = new ConcurrentHashMap<>();

  Processes(LabFolder folder) {
    this.folder = folder;
  }

  /** In a session of its own, so that neither Ctrl-C nor a closed terminal reaches it. */
  void launch(String id, List<String> command) {
    handicaps(id).setPaused(false);
    try {
      Process process =
          new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList())
              .directory(folder.logs().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log(id).toFile()))
              .start();
      Pid.of(process.pid()).ifPresent(pid -> JsonFiles.write(pidFile(id), pid));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Present while the process runs or is paused. */
  Optional<Pid> pid(String id) {
    Pid known = lastSeen.get(id);
    if (known != null && known.running()) {
      return Optional.of(known);
    }
    Optional<Pid> filed =
        Files.exists(pidFile(id))
            ? Optional.of(JsonFiles.read(pidFile(id), Pid.class)).filter(Pid::running)
            : Optional.empty();
    filed.ifPresent(pid -> lastSeen.put(id, pid));
    return filed;
  }

  Path log(String id) {
    return folder.logs().resolve(id + ".log");
  }

  /** Fails, with the end of its log, if one of these has ended. */
  void requireRunning(Collection<String> ids) {
    for (String id : ids) {
      if (pid(id).isEmpty()) {
        throw new IllegalStateException(id + " is not running" + endOfLog(id));
      }
    }
  }

  private String endOfLog(String id) {
    try {
      List<String> lines = new String(Files.readAllBytes(log(id)), UTF_8).lines().toList();
      List<String> end = lines.subList(Math.max(0, lines.size() - 15), lines.size());
      return "; " + log(id) + " ends:\n" + String.join("\n", end);
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns once they are all gone. */
  void kill(Collection<String> ids) {
    List<Pid> victims = running(ids);
    for (Pid victim : victims) {
      ProcessHandle.of(victim.number())
          .filter(_ -> victim.running())
          .ifPresent(ProcessHandle::destroyForcibly);
    }
    Patience.await(
        DEATH, () -> victims.stream().noneMatch(Pid::running), () -> ids + " outlived SIGKILL");
  }

  /** Sends SIGSTOP, or SIGCONT. */
  void setPaused(Collection<String> ids, boolean paused) {
    requireRunning(ids);
    ids.forEach(id -> handicaps(id).setPaused(paused));
    for (Pid pid : running(ids)) {
      var process = new OtherProcess(pid.number());
      if (!(paused ? process.stop() : process.wake())) {
        throw new IllegalStateException("could not signal all of " + ids);
      }
    }
  }

  Handicaps handicaps(String id) {
    return handicaps.computeIfAbsent(id, _ -> new Handicaps(folder, id));
  }

  private List<Pid> running(Collection<String> ids) {
    return ids.stream().flatMap(id -> pid(id).stream()).toList();
  }

  private Path pidFile(String id) {
    return folder.control(id + ".pid.json");
  }
}
