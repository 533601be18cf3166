package latchkey.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import latchkey.api.ResealRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey reseal}. */
@Command(
    description = "Seal every device and code secret again, with the sealing key now in use.",
    footer = ChangeOptions.EXIT_CODES)
final class ResealCommand implements Callable<Integer> {
  @Option(names = "--dry-run", description = "Count those under another key, but change nothing.")
  private boolean dryRun;

  @Mixin private final ChangeOptions change = new ChangeOptions();

  @Override
  public Integer call() throws IOException {
    return change.submit(
        (client, credential, id) -> client.reseal(credential, new ResealRequest(id, dryRun)));
  }
}
