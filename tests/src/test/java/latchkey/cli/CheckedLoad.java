package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.History;
import latchkey.drill.history.Mark;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A drill's load against a running lab, and the checker's verdict on it. */
final class CheckedLoad implements AutoCloseable {
  private final Path dir;
  private final Process load;

  /** Returns once the load has begun. Its files go in this folder. */
  CheckedLoad(Path dir, Path workload, Path labFile) throws IOException, InterruptedException {
    this.dir = dir;
    load =
        Launcher.command(
                dir,
                "drill",
                workload,
                "--cluster",
                labFile,
                "--source-addresses",
                "--history",
                history())
            .redirectErrorStream(false)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(load.inputReader(UTF_8).readLine()).isEqualTo("ready");
    Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 2);
    load.outputWriter(UTF_8).append(start.getEpochSecond() + "\n").flush();
    Thread.sleep(Duration.between(Instant.now(), start));
  }

  boolean isRunning() {
    return load.isAlive();
  }

  /** Waits for the load's end. Fails if any promise broke, or if one of these got no case. */
  void check(Operator operator, String... promises) throws IOException, InterruptedException {
    assertThat(load.waitFor()).isZero();
    Path faults = dir.resolve("faults.json");
    JsonMapper.shared().writeValue(faults, operator.faults());
    Path report = dir.resolve("report.json");
    System.out.println(
        operator.run("drill", "--check", history(), "--faults", faults, "--report", report));
    JsonNode checked = JsonMapper.shared().readTree(report).get("checked");
    for (String promise : promises) {
      assertThat(checked.path(promise).asLong()).as(promise).isPositive();
    }
  }

  /**
   * The subjects on which the ended load may have left a lock, in a directory that has only its
   * unlocks up to this index. The load has one lock at a time on each, so it is enough to count.
   */
  Set<String> mayHaveLeftLocked(long index) {
    var standing = new HashMap<String, Integer>();
    History.open(List.of(history()))
        .forEach(
            entry -> {
              if (entry instanceof Change change) {
                for (Mark mark : change.marks()) {
                  String id = mark.subject().name().toLowerCase(Locale.ROOT) + ':' + mark.name();
                  standing.merge(id, locksAdded(mark, change.calls(), index), Integer::sum);
                }
              }
            });
    standing.values().removeIf(count -> count <= 0);
    return standing.keySet();
  }

  private static int locksAdded(Mark mark, List<Call> calls, long index) {
    Predicate<Call> saved = call -> call.answer() == Answer.YES;
    return switch (mark.kind()) {
      case LOCK -> calls.stream().anyMatch(saved.or(it -> it.answer().leavesDoubt())) ? 1 : 0;
      case UNLOCK -> calls.stream().anyMatch(saved.and(it -> it.index() <= index)) ? -1 : 0;
      case REVOKE, LOGOUT -> 0;
    };
  }

  @Override
  public void close() {
    load.destroyForcibly();
  }

  private Path history() {
    return dir.resolve("load.history");
  }
}
