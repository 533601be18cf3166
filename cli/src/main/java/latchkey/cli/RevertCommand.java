package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.api.RevertRequest;
import latchkey.client.ProblemException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey revert}. */
@Command(
    description = "Undo one change of devices, roles or grants, as a new change.",
    footer = ChangeOptions.EXIT_CODES)
final class RevertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "INDEX", description = "The index that the change was saved at.")
  private long index;

  @Option(names = "--dry-run", description = "Show the diff, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--partly",
      description = "Leave alone what cannot be undone, or was edited since, and undo the rest.")
  private boolean partly;

  @Option(
      names = "--device-secret-file",
      paramLabel = "FILE",
      description = "The secret of the devices that are put back.")
  private @Nullable Path deviceSecretFile;

  @Mixin private final ChangeOptions change = new ChangeOptions();

  @Override
  public Integer call() throws IOException {
    String secret = deviceSecretFile == null ? null : Secrets.inFile(deviceSecretFile);
    try {
      return change.submit(
          (client, credential, id) ->
              client.revert(credential, new RevertRequest(id, index, dryRun, partly, secret)),
          ApplyCommand::enforcement,
          "");
    } catch (ProblemException e) {
      Stream.ofNullable(e.problem().errors())
          .flatMap(List::stream)
          .map(flaw -> Terminal.oneLine(flaw.detail()))
          .distinct()
          .forEach(change::warn);
      throw e;
    }
  }
}
