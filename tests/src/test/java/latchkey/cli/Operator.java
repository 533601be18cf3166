package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.config.LabFile;
import latchkey.config.Topology;
import latchkey.lab.Folders;
import latchkey.lab.Lab;
import latchkey.runtime.Patience;

/** Does to a lab what the runbook says, and notes for the checker when each process was down. */
final class Operator {
  /** Launches processes, and does not wait for them. */
  interface Starter {
    void start(List<String> ids) throws IOException;
  }

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Lab lab;
  private final Path dir;
  private final List<Map<String, Object>> faults = new ArrayList<>();

  Operator(Lab lab, Path dir) {
    this.lab = lab;
    this.dir = dir;
  }

  /** As {@code drill --faults} reads them. */
  List<Map<String, Object>> faults() {
    return faults;
  }

  String run(Object... arguments) throws IOException, InterruptedException {
    Launcher.Result result = Launcher.run(dir, arguments);
    assertThat(result.status()).as(result.output()).isZero();
    return result.output();
  }

  void rotate(String key, String step) throws IOException, InterruptedException {
    run("rotate", key, step, "--dir", dir);
  }

  void issue(String... ids) throws IOException, InterruptedException {
    var command = new ArrayList<Object>(List.of("issue", dir.resolve("topology.yaml")));
    command.addAll(List.of(ids));
    command.addAll(List.of("--dir", dir, "--out", dir));
    run(command.toArray());
  }

  /** In three turns, each of which takes one member of every group and one server of a region. */
  void restartEverything() throws IOException, InterruptedException {
    List<LabFile.Region> regions = lab.file().regions();
    for (int turn = 0; turn < 3; turn++) {
      var ids = new ArrayList<>(List.of(regions.get(turn).directory().id()));
      for (LabFile.Region region : regions) {
        ids.add(region.stores().get(turn).id());
        region.servers().stream().skip(turn).limit(1).forEach(server -> ids.add(server.id()));
      }
      restart(ids, lab::start);
    }
  }

  void restart(List<String> ids, Starter starter) throws IOException, InterruptedException {
    double begin = now();
    stop(ids);
    bringBack("kill", ids, begin, starter);
  }

  /** Their disks, keys and memory are lost, and new machines take their addresses. */
  void replaceMachinesOf(String... ids) throws IOException, InterruptedException {
    double begin = now();
    lab.kill(List.of(ids), true);
    List.of(ids).forEach(id -> Folders.delete(dir.resolve(id)));
    issue(ids);
    bringBack("wipe", List.of(ids), begin, lab::start);
  }

  /** A member's machine is replaced by one at this port, which other regions dial directly. */
  void move(String id, int port) throws IOException, InterruptedException {
    double begin = now();
    stop(List.of(id));
    Folders.delete(dir.resolve(id));
    Path file = dir.resolve("topology.yaml");
    Topology.Member old =
        Topology.read(file).members().stream()
            .filter(it -> it.identity().id().equals(id))
            .findFirst()
            .orElseThrow();
    String text = Files.readString(file);
    for (String region : Lab.REGIONS) {
      text =
          text.replaceAll(
              "\\b" + old.via().getOrDefault(region, old.address()).port() + "\\b",
              Integer.toString(port));
    }
    Files.writeString(file, text);
    issue();
    bringBack("wipe", List.of(id), begin, lab::start);
  }

  /** The same for all of the directory's machines, which get what this restores from the backup. */
  String restoreDirectory(Path backup, Path out) throws IOException, InterruptedException {
    List<String> ids = lab.file().regions().stream().map(it -> it.directory().id()).toList();
    double begin = now();
    lab.kill(ids, true);
    double down = now();
    ids.forEach(id -> Folders.delete(dir.resolve(id)));
    Path config = dir.resolve("west-server-0").resolve("config.yaml");
    String report = run("restore", backup, "--config", config, "--out", out);
    issue(ids.toArray(String[]::new));
    for (String id : ids) {
      Files.move(out.resolve(id).resolve("data"), dir.resolve(id).resolve("data"));
    }
    double launched = now();
    lab.start(ids);
    run("status", "--lab", dir, "--wait", 120, "--key-file", out.resolve("admin.key"));
    start(ids, _ -> {});
    note("wipe", ids, begin, down, launched);
    return report;
  }

  void stop(List<String> ids) {
    ids.forEach(id -> ProcessHandle.of(lab.pid(id).orElseThrow()).orElseThrow().destroy());
    Patience.await(
        PATIENCE,
        () -> ids.stream().allMatch(id -> lab.pid(id).isEmpty()),
        () -> ids + " outlived SIGTERM");
  }

  void start(List<String> ids) throws IOException, InterruptedException {
    start(ids, lab::start);
  }

  void start(List<String> ids, Starter starter) throws IOException, InterruptedException {
    starter.start(ids);
    lab.awaitServing(ids, PATIENCE);
    run("status", "--lab", dir, "--wait", PATIENCE.toSeconds());
  }

  private void bringBack(String fault, List<String> ids, double begin, Starter starter)
      throws IOException, InterruptedException {
    double down = now();
    start(ids, starter);
    note(fault, ids, begin, down, down);
  }

  private void note(String fault, List<String> ids, double begin, double down, double launched) {
    double up = now();
    for (String id : ids) {
      int region = Lab.REGIONS.indexOf(id.substring(0, id.indexOf('-')));
      faults.add(
          Map.of(
              "do",
              fault,
              "region",
              region,
              "processes",
              List.of(id),
              "begin",
              begin,
              "applied",
              down,
              "undo",
              launched,
              "undone",
              up));
    }
  }

  private static double now() {
    return System.currentTimeMillis() / 1000.0;
  }
}
