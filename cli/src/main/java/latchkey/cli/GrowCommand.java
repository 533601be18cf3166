package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import latchkey.api.GrowthReply;
import latchkey.config.ClusterFolder;
import latchkey.config.Grower;
import latchkey.config.Topology;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey grow}. */
@Command(
    description = "Add the shards that are new in the topology, and move their devices to them.",
    footer =
        "%nIt writes a folder for each new member, waits for you to start them, and shows the progress. Once the shards are added, the cluster finishes without it. The command is safe to repeat.")
final class GrowCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TOPOLOGY",
      arity = "0..1",
      description = "The topology file (default: ${DEFAULT-VALUE}).")
  private Path file = Path.of("topology.yaml");

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder that init wrote (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of("cluster");

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Exit 1 if it has not finished by then (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 3600;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Topology topology = Topology.read(file);
    try (Connection connection = cluster.connect()) {
      var grower =
          new Grower(
              topology,
              new ClusterFolder(dir),
              connection.client(),
              connection.credential(),
              new Told());
      Map<String, GrowthReply> regions = grower.run(Duration.ofSeconds(waitSeconds));
      var lines = new ArrayList<String>();
      regions.forEach(
          (name, it) ->
              lines.add(
                  "%s has %d shard%s.".formatted(name, it.shards(), it.shards() == 1 ? "" : "s")));
      output.report(regions, String.join("\n", lines));
    }
    return 0;
  }

  private final class Told implements Grower.Listener {
    @Override
    public void toStart(List<Topology.Member> members) {
      output.warn("Copy each folder to its host, and run:");
      for (Topology.Member member : members) {
        output.warn(
            "  %-20s latchkey store --config %s"
                .formatted(
                    member.address().host(),
                    new ClusterFolder(dir).config(member.identity().id())));
      }
    }

    @Override
    public void progress(String text) {
      output.warn(text);
    }
  }
}
