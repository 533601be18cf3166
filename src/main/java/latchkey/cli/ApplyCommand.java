package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.api.files.EstateFiles;
import latchkey.client.ProblemException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey apply}. */
@Command(
    description = "Apply principals, inventory and policy, all or nothing.",
    footer = ChangeOptions.EXIT_CODES)
final class ApplyCommand implements Callable<Integer> {
  private static final int ERRORS_SHOWN = 100;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "YAML, or devices as CSV.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "Check the files and show the diff, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--prune",
      split = ",",
      paramLabel = "LIST",
      description = "Remove the principals, devices, roles or grants that the files do not name.")
  private List<String> prune = new ArrayList<>();

  @Option(
      names = "--device-secret-file",
      paramLabel = "FILE",
      description = "The secret of devices that are given none.")
  private @Nullable Path deviceSecretFile;

  @Mixin private final ChangeOptions change = new ChangeOptions();

  @Override
  public Integer call() throws IOException {
    EstateFiles estate =
        EstateFiles.read(files, deviceSecretFile == null ? null : Secrets.inFile(deviceSecretFile));
    if (!estate.errors().isEmpty()) {
      estate.errors().stream().limit(ERRORS_SHOWN).map(Terminal::oneLine).forEach(change::warn);
      throw new IllegalArgumentException(
          "Errors in the files: " + estate.errors().size() + ". Nothing was changed.");
    }
    try {
      return change.submit(
          (client, credential, id) -> client.apply(credential, estate.request(id, dryRun, prune)));
    } catch (ProblemException e) {
      Stream.ofNullable(e.problem().errors())
          .flatMap(List::stream)
          .map(estate::locate)
          .map(Terminal::oneLine)
          .forEach(change::warn);
      throw e;
    }
  }
}
