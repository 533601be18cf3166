package latchkey.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.api.RetiredNamesReply.Retired;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey logins}. */
@Command(
    description =
        "List every shell that may be open on devices, and the plain names that are retired.",
    footer = "%nExits 0, or 4 if a region did not answer.",
    subcommands = CloseCommand.class)
final class LoginsCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 4;
  private static final int MOST_RETIRED_SHOWN = 10;

  @Option(names = "--user", paramLabel = "NAME", description = "Only this principal's.")
  private @Nullable String user;

  @Option(names = "--device", paramLabel = "NAME", description = "Only those on this device.")
  private @Nullable String device;

  @Option(
      names = "--unstoppable",
      description = "Only revoked ones whose devices never ask about commands.")
  private boolean unstoppable;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "200",
      description = "At most this many (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Option(names = "--after", paramLabel = "NEXT", description = "Go on where a listing ended.")
  private @Nullable String after;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      var query = new LoginsQuery(user, device, unstoppable, 0);
      String credential = connection.credential();
      var asked = CompletableFuture.supplyAsync(() -> NameClosing.list(connection, credential));
      LoginsReply reply = new LoginPages(connection.client(), credential, query).read(after, limit);
      NameClosing names = Connection.await(asked).orElse(null);
      // A name that is shown can be closed, and --unstoppable hides the shells that would revive.
      List<Retired> retired =
          names == null || unstoppable ? List.of() : names.bearingOn(user, device);
      output.report(reply, describe(reply, retired));
      try {
        if (output.print("")) {
          connection.seenLines().add(reply.rows().map(LoginsReply.Row::line).toList());
          if (names != null && reply.next() == null && after == null) {
            names.noteShown(retired);
          }
        }
      } catch (IOException e) {
        output.warn("This listing was not kept, so `logins close` cannot go by it: " + e);
      }
      return reply.unanswered().isEmpty() ? 0 : INCOMPLETE;
    }
  }

  static String noteOfLoss(String region) {
    return region + " is lost, so shells that were opened through it may be missing.";
  }

  private static String describe(LoginsReply reply, List<Retired> retired) {
    var lines = new ArrayList<String>();
    if (reply.logins().isEmpty() && reply.unnamed().isEmpty()) {
      lines.add("No logins found.");
    } else {
      lines.addAll(LoginTable.of(reply.logins(), reply.unnamed()));
    }
    retired.stream()
        .limit(MOST_RETIRED_SHOWN)
        .forEach(
            it ->
                lines.add(
                    "Retired at index %d: %s."
                        .formatted(it.index(), NameClosing.namesOf(it.subject()))));
    if (retired.size() > MOST_RETIRED_SHOWN) {
      lines.add("More are retired. See: latchkey logins close --all-names --dry-run");
    }
    for (String region : reply.unanswered()) {
      lines.add(region + " did not answer. Ask one of its own servers for its logins.");
    }
    reply.lost().forEach(region -> lines.add(noteOfLoss(region)));
    if (reply.next() != null) {
      lines.add("There may be more. Add --after " + reply.next());
    }
    return String.join("\n", lines);
  }
}
