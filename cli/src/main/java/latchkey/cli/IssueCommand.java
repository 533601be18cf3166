package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.config.ClusterFolder;
import latchkey.config.Issuer;
import latchkey.config.Topology;
import latchkey.link.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey issue}. */
@Command(description = "Write processes' configuration and keys again, with new certificates.")
final class IssueCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TOPOLOGY", description = "The topology file.")
  private Path file = Path.of("");

  @Parameters(index = "1..*", paramLabel = "ID", description = "The processes (default: all).")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder that init wrote (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of("cluster");

  @Option(
      names = "--out",
      paramLabel = "D",
      description = "Where to write a folder for each (default: ${DEFAULT-VALUE}).")
  private Path out = Path.of("issued");

  @Mixin private final Output output = new Output();

  private record Report(String out, List<String> processes) {}

  @Override
  public Integer call() throws IOException {
    Topology topology = Topology.read(file);
    List<String> chosen =
        ids.isEmpty() ? topology.processes().stream().map(Identity::id).toList() : ids;
    Issuer.write(topology, new ClusterFolder(dir), chosen, new ClusterFolder(out));
    output.report(
        new Report(out.toString(), chosen),
        "Wrote to %s: %s.%nCopy each over its process's folder. Certificates and addresses then take effect, and the rest at its next start."
            .formatted(out, String.join(", ", chosen)));
    return 0;
  }
}
