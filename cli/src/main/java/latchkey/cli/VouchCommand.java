package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import latchkey.config.ProcessConfig;
import latchkey.node.Vouching;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code latchkey vouch}. */
@Command(
    description = {
      "Tell a member that waits for a floor that its disk was not restored.",
      "Run it on the member's machine, while the member runs. If the disk did come from a backup or a snapshot, saved changes may be lost."
    })
final class VouchCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The member's config.yaml.")
  private Path config = Path.of("");

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "How you know. It is audited.")
  private String reason = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Vouching(ProcessConfig.dataDirIn(config)).give(System.getProperty("user.name"), reason);
    System.out.println("The member has taken its own disk as its floor.");
    return 0;
  }
}
