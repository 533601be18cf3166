package latchkey.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.ClusterReply;
import latchkey.api.LevelReply;
import latchkey.client.Client;
import latchkey.client.NoAnswerException;
import latchkey.client.ProblemException;
import latchkey.config.Grower;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey status}. */
@Command(description = "Show every region and process.")
final class StatusCommand implements Callable<Integer> {
  private static final int EXPIRIES_SHOWN = 10;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "First wait until every member is well and has caught up, audit copies included, all have the same lifetimes and ceiling, and the server that answers is current. Exits 1 if that takes longer.")
  private @Nullable Integer waitSeconds;

  @Option(
      names = "--changing-settings",
      description = "Let --wait pass while processes differ in a lifetime or the ceiling.")
  private boolean changingSettings;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      ClusterReply reply =
          waitSeconds == null
              ? Connection.await(
                  connection.client().clusterWithShortSecrets(connection.credential()))
              : new Settling(connection, changingSettings).await(Duration.ofSeconds(waitSeconds));
      output.report(reply, output.isJson() ? "" : describe(reply) + localLocks(reply, connection));
    } catch (ProblemException e) {
      throw new IllegalStateException(whyUnseen(e), e);
    }
    return 0;
  }

  /** A caller who may not list them sees only their number. */
  private static String localLocks(ClusterReply cluster, Connection connection) throws IOException {
    if (cluster.regions().stream().allMatch(region -> region.localLocks() == null)) {
      return "";
    }
    try {
      return Connection.await(connection.client().localLocks(connection.keyOrCredential()))
          .locks()
          .stream()
          .map(
              it ->
                  "%nLocal lock %d on %s in %s, by %s at %s: %s."
                      .formatted(
                          it.lock(), it.subject(), it.region(), it.signIn(), it.at(), it.state()))
          .collect(joining());
    } catch (NoAnswerException | ProblemException e) {
      return "%nThe local locks cannot be listed: %s".formatted(e.getMessage());
    }
  }

  /** A server that does not serve signs no key in, just when its state is wanted most. */
  static String whyUnseen(RuntimeException failure) {
    if (Client.isPastTheCeiling(failure)) {
      return "no server can sign you in: " + failure.getMessage() + " Ask another region's server.";
    }
    return failure instanceof ProblemException && Client.anotherServerMayDo(failure)
        ? "no server can sign you in: "
            + failure.getMessage()
            + "\nA new cluster needs all of its members once. Their logs say what they wait for, and a server's /metrics has their states."
        : Commands.describe(failure);
  }

  static String describe(ClusterReply cluster) {
    var text = new StringBuilder();
    for (ClusterReply.Region region : cluster.regions()) {
      text.append(region.name()).append(": ").append(region.state());
      if (region.markIndex() != null) {
        text.append(", mark index ")
            .append(region.markIndex())
            .append(", ")
            .append(confirmation(region));
      } else if (region.ceilingLeftMs() != null) {
        text.append(", about ").append(time(region.ceilingLeftMs())).append(" to the ceiling");
      }
      if (region.localLocks() != null) {
        text.append(", local locks: ").append(region.localLocks());
      }
      if (region.drain() != null) {
        text.append(", ").append(region.drain().describe());
      }
      if (region.growth() != null) {
        text.append(", ").append(Grower.describe(region.growth()));
      }
      text.append('\n');
      for (ClusterReply.Node node : region.processes()) {
        String notes = String.join("  ", notes(node));
        text.append("  %-22s %-12s %s".formatted(node.id(), node.state(), notes).stripTrailing())
            .append('\n');
      }
    }
    LevelReply level = cluster.level();
    if (level != null) {
      text.append("Feature level ").append(level.committed()).append('.');
      if (level.committed() < level.supported()) {
        text.append(
            " Level %d is due: once every process runs the new release, run 'latchkey upgrade'."
                .formatted(level.supported()));
      }
      text.append('\n');
    }
    for (var shortage :
        requireNonNullElse(cluster.auditShortages(), List.<ClusterReply.Shortage>of())) {
      text.append(shortage.where())
          .append(shortage.room().equals("full") ? " has no room" : " has little room")
          .append(" for audit records.\n");
    }
    for (String uneven : requireNonNullElse(cluster.unevenSettings(), List.<String>of())) {
      text.append("UNWELL: ").append(uneven).append(".\n");
    }
    if (requireNonNullElse(cluster.shortSecrets(), 0) > 0) {
      text.append("Devices with a short secret: ").append(cluster.shortSecrets()).append(".\n");
    }
    List<ClusterReply.Expiry> due = requireNonNullElse(cluster.expiring(), List.of());
    due.stream().limit(EXPIRIES_SHOWN).forEach(it -> text.append(warningOf(it)));
    if (due.size() > EXPIRIES_SHOWN) {
      text.append(
          "WARNING: %d keys and passwords are due in all. --json lists them.\n"
              .formatted(due.size()));
    }
    return text + majorityNote(cluster) + "Seen from " + cluster.seenFrom() + ".";
  }

  private static String warningOf(ClusterReply.Expiry expiry) {
    String verb = expiry.at().isAfter(Instant.now()) ? "expires" : "has expired";
    return "WARNING: %s %s at %s. Rotate it.\n".formatted(expiry.key(), verb, expiry.at());
  }

  private static List<String> notes(ClusterReply.Node node) {
    var notes = new ArrayList<String>();
    if (node.markIndex() != null) {
      notes.add("mark index " + node.markIndex());
    }
    if (node.release() != null) {
      notes.add("release " + node.release());
    }
    if (node.slowestSyncMs() != null) {
      notes.add("slowest sync " + time(node.slowestSyncMs()));
    }
    if (node.copies() != null) {
      notes.add(Settling.lackOfCopies(node).orElse("audit copies whole"));
    }
    for (var export : requireNonNullElse(node.exports(), List.<ClusterReply.Export>of())) {
      notes.add("export to " + export.sink() + " " + time(export.lagMs()) + " behind");
    }
    if (node.waitingFor() != null) {
      notes.add("waits for " + node.waitingFor());
    }
    if (node.trouble() != null) {
      notes.add("UNWELL: " + node.trouble());
    }
    for (String warning : requireNonNullElse(node.warnings(), List.<String>of())) {
      notes.add("WARNING: " + warning);
    }
    return notes;
  }

  private static String majorityNote(ClusterReply cluster) {
    long voters =
        cluster.regions().stream()
            .flatMap(region -> region.processes().stream())
            .filter(node -> node.role().equals("directory"))
            .filter(node -> node.state().equals("leader") || node.state().equals("follower"))
            .count();
    if (requireNonNullElse(cluster.canSave(), voters >= 2)) {
      return "";
    }
    return voters >= 2
        ? "The directory commits nothing, so no revocation or other change can be saved, and no code signs in.\n"
        : "The directory has no majority that this server can reach, so it can save no mark or change, and sign in no code.\n";
  }

  private static String confirmation(ClusterReply.Region region) {
    return region.confirmationAgeMs() == null || region.ceilingLeftMs() == null
        ? "never confirmed"
        : "confirmed %s ago, %s to the ceiling"
            .formatted(time(region.confirmationAgeMs()), time(region.ceilingLeftMs()));
  }

  private static String time(long ms) {
    var time = Duration.ofMillis(Math.max(0, ms));
    if (time.toHours() > 0) {
      return "%dh%02dm".formatted(time.toHours(), time.toMinutesPart());
    }
    return time.toSeconds() >= 10
        ? "%dm%02ds".formatted(time.toMinutes(), time.toSecondsPart())
        : time.toMillis() + "ms";
  }
}
