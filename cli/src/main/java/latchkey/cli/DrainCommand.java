package latchkey.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import latchkey.api.DrainReply;
import latchkey.api.DrainRequest;
import latchkey.client.Drainer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey drain} and {@code latchkey undrain}. */
abstract class DrainCommand implements Callable<Integer> {
  @Command(
      description =
          "Give a region's devices a home in another region, so that it can be switched off.",
      footer =
          "%nOpen shells go on. It shows the progress, and returns once every device has moved. Once devices are moving, the cluster finishes without it. The command is safe to repeat.")
  static final class Drain extends DrainCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "REGION",
        description = "The region that takes them.")
    private String to = "";

    @Option(
        names = "--lost",
        description =
            "The region will not be back soon. Wait for nothing from it, and end the logins that it has.")
    private boolean lost;

    @Override
    DrainRequest request(String region) {
      if (to.equals(region)) {
        throw new IllegalArgumentException(
            "--to names another region. To take the devices back, run: latchkey undrain " + region);
      }
      return new DrainRequest(region, to, lost);
    }
  }

  @Command(
      description = "Give a drained or lost region its devices back.",
      footer =
          "%nIt waits for the region's shards to answer, and returns once every device has moved. Open shells go on. The command is safe to repeat.")
  static final class Undrain extends DrainCommand {
    @Override
    DrainRequest request(String region) {
      return new DrainRequest(region, region, false);
    }
  }

  @Parameters(paramLabel = "REGION", description = "The region that the devices' records name.")
  private String region = "";

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Exit 1 if it has not finished by then (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 3600;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  abstract DrainRequest request(String region);

  @Override
  public Integer call() throws IOException, InterruptedException {
    DrainRequest request = request(region);
    try (Connection connection = cluster.connect()) {
      DrainReply reply =
          new Drainer(connection.client(), connection.credential(), request, output::warn)
              .run(Duration.ofSeconds(waitSeconds));
      output.report(reply, region + " is " + reply.describe() + ".");
    }
    return 0;
  }
}
