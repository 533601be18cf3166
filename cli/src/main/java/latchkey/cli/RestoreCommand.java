package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.config.ClusterFolder;
import latchkey.node.Restoring;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey restore}. */
@Command(
    description = {
      "Rebuild a directory that has lost all three disks.",
      "It adds to the backup what the witnesses, the snapshots and the audit log know, and writes a data directory for each member. Once those start, every earlier sign-in, token and login is dead."
    })
final class RestoreCommand implements Callable<Integer> {
  private static final int MOST_NOTES_SHOWN = 50;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The newest backup. Leave it out only if there is none.")
  private @Nullable Path file;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Any server's config.yaml. That server may go on running.")
  private Path config = Path.of("");

  @Option(
      names = "--snapshots",
      paramLabel = "DIR",
      description = "Also read this snapshot folder of another server. May be repeated.")
  private List<Path> snapshots = new ArrayList<>();

  @Option(
      names = "--audit",
      paramLabel = "PATH",
      description = "Also read this audit file, or those in this folder. May be repeated.")
  private List<Path> audit = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "D",
      description = "A new folder for the result (default: ${DEFAULT-VALUE}).")
  private Path out = Path.of("restored");

  @Option(
      names = "--dry-run",
      description = "Say what would be restored, and write nothing. The directory may be running.")
  private boolean dryRun;

  @Mixin private final Output output = new Output();

  private record Report(Restoring.Findings found, @Nullable String out, @Nullable String admin) {}

  @Override
  public Integer call() throws IOException {
    // The report says who did not answer.
    System.setProperty("org.slf4j.simpleLogger.log.latchkey", "error");
    var folder = new ClusterFolder(out);
    try (var restoring = new Restoring(config)) {
      if (file != null) {
        restoring.takeBackup(file);
      }
      if (!dryRun) {
        Restoring.requireNew(folder);
        restoring.requireDirectoryLost();
      }
      Restoring.Findings found = restoring.gather(snapshots, audit);
      List<String> lines = describe(found);
      if (dryRun) {
        restoring.requireSecretsOpen();
        lines.add("This was a dry run, so nothing was written.");
        output.report(new Report(found, null, null), String.join("\n", lines));
        return 0;
      }
      String admin = restoring.write(found, folder, System.getProperty("user.name"));
      lines.add(
          "Wrote the members' data to " + out + ". Copy each to its machine, and start them.");
      lines.add(
          "The key of the new admin %s is in %s. Remove that admin once every region is current."
              .formatted(admin, folder.adminKey()));
      output.report(new Report(found, out.toString(), admin), String.join("\n", lines));
    }
    return 0;
  }

  private static List<String> describe(Restoring.Findings found) {
    var lines = new ArrayList<String>();
    for (Restoring.Source source : found.sources()) {
      lines.add(
          source.name() + ": " + (source.index() == 0 ? "nothing" : "index " + source.index()));
    }
    lines.add("audit log: " + found.replayed() + " later changes");
    lines.add("");
    lines.add(
        found.completeUntil().toEpochMilli() == 0
            ? "Unknown: whatever was saved after index %d. No source says when that was."
                .formatted(found.index())
            : "Unknown: the period from %s until the directory was lost. %s"
                .formatted(
                    found.completeUntil().truncatedTo(ChronoUnit.SECONDS),
                    found.hadEarlierLoss()
                        ? "Every change from the last restore or override until then is restored."
                        : "Every change that was saved before it is restored."));
    if (found.hadEarlierLoss()) {
      lines.add(
          "Also unknown: whatever an earlier restore or override lost. Of that, only what these sources deny is taken.");
    }
    List<String> notes = found.notes();
    notes.stream()
        .limit(MOST_NOTES_SHOWN)
        .forEach(note -> lines.add("- " + Terminal.oneLine(note)));
    if (notes.size() > MOST_NOTES_SHOWN) {
      lines.add(
          "- There are %d more. --json lists them all.".formatted(notes.size() - MOST_NOTES_SHOWN));
    }
    return lines;
  }
}
