package latchkey.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.LevelReply;
import latchkey.api.UpgradeRequest;
import latchkey.wire.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey upgrade}. */
@Command(
    description = "Commit the new release's feature level, once every process runs that release.",
    footer = "%nAfter this the old release cannot be put back. The command is safe to repeat.")
final class UpgradeCommand implements Callable<Integer> {
  @Option(
      names = "--dry-run",
      description =
          "Check every process and list the names that would be retired, but commit nothing.")
  private boolean dryRun;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      LevelReply level =
          Connection.await(
              connection.client().upgrade(connection.credential(), new UpgradeRequest(dryRun)));
      output.report(level, describe(level));
    }
    return 0;
  }

  /** A server knows of no level beyond its own, so an old one finds nothing in the way. */
  static String describe(LevelReply level) {
    if (level.supported() < Level.NEWEST) {
      throw new IllegalStateException(
          "feature level %d cannot be committed, since the server that answered supports only level %d. Ask an upgraded server, which names every process in the way"
              .formatted(Level.NEWEST, level.supported()));
    }
    boolean committed = level.committed() == level.supported();
    String verdict =
        committed
            ? "Feature level %d is committed.".formatted(level.committed())
            : "Every process supports feature level %d, of those that the regions have heard from. This was a dry run, so the cluster stays at %d."
                .formatted(level.supported(), level.committed());
    List<String> retired = requireNonNullElse(level.retired(), List.of());
    if (retired.isEmpty()) {
      return verdict;
    }
    return "%s%n%s, since revoked shells may be open under them:%n%s%n%s"
        .formatted(
            verdict,
            committed ? "These are retired" : "These would be retired",
            retired.stream().map(id -> "  " + NameClosing.namesOf(id)).collect(joining("\n")),
            "Once those shells have ended, run: latchkey logins close --user NAME, or --device NAME");
  }
}
