package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import latchkey.config.ClusterFolder;
import latchkey.config.Init;
import latchkey.config.ProcessConfig;
import latchkey.config.Topology;
import latchkey.link.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey init}. */
@Command(description = "From a topology, write a new cluster's keys and each process's folder.")
final class InitCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TOPOLOGY",
      arity = "0..1",
      description = "The topology file (default: ${DEFAULT-VALUE}).")
  private Path file = Path.of("topology.yaml");

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where to write (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of("cluster");

  @Mixin private final Output output = new Output();

  record Report(String ca, String adminKey, Map<String, Placement> processes) {}

  record Placement(String role, String host, String config) {}

  @Override
  public Integer call() throws IOException {
    Topology topology = Topology.read(file);
    var out = new ClusterFolder(dir);
    Init.write(topology, out);
    var processes = new LinkedHashMap<String, Placement>();
    for (Topology.Member member : topology.members()) {
      processes.put(member.identity().id(), place(out, member.identity(), member.address().host()));
    }
    for (Topology.Server server : topology.servers()) {
      processes.put(server.identity().id(), place(out, server.identity(), server.api().host()));
    }
    var report = new Report(out.authority().toString(), out.adminKey().toString(), processes);
    var text = new StringBuilder("Copy each folder to its host, and run:\n");
    for (Placement each : processes.values()) {
      text.append(
          "  %-20s latchkey %s --config %s%n".formatted(each.host(), each.role(), each.config()));
    }
    text.append(
        "API clients trust %s. The first admin's key is %s. Keep the folder %s safe and offline."
            .formatted(out.authority(), out.adminKey(), dir));
    output.report(report, text.toString());
    return 0;
  }

  private static Placement place(ClusterFolder out, Identity process, String host) {
    return new Placement(
        ProcessConfig.role(process.kind()), host, out.config(process.id()).toString());
  }
}
