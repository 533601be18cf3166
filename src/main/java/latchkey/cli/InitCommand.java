package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import latchkey.api.Json;
import latchkey.config.ClusterFolder;
import latchkey.config.Init;
import latchkey.config.ProcessConfig;
import latchkey.config.Topology;
import latchkey.link.Identity;
import picocli.CommandLine.Command;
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

  @Option(names = "--json", description = "Report as JSON.")
  private boolean json;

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
    if (json) {
      System.out.println(Json.pretty(report));
    } else {
      System.out.println("Copy each folder to its host, and run:");
      for (Placement each : processes.values()) {
        System.out.printf(
            "  %-20s latchkey %s --config %s%n", each.host(), each.role(), each.config());
      }
      System.out.printf(
          "API clients trust %s. The first admin's key is %s. Keep %s safe and offline.%n",
          out.authority(), out.adminKey(), dir);
    }
    return 0;
  }

  private static Placement place(ClusterFolder out, Identity process, String host) {
    return new Placement(
        ProcessConfig.role(process.kind()), host, out.config(process.id()).toString());
  }
}
