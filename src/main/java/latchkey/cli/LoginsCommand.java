package latchkey.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey logins}. */
@Command(
    description =
        "List every shell that may be open on devices, or close lines to lift their bars.",
    footer = "%nExits 0, or 4 if a region did not answer.",
    subcommands = CloseCommand.class)
final class LoginsCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 4;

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
      LoginsReply reply =
          new LoginPages(connection.client(), connection.credential(), query).read(after, limit);
      output.report(reply, describe(reply));
      try {
        if (output.print("")) {
          connection.seenLines().add(reply.rows().map(LoginsReply.Row::line).toList());
        }
      } catch (IOException e) {
        output.warn("This listing was not kept, so `logins close` cannot go by it: " + e);
      }
      return reply.unanswered().isEmpty() ? 0 : INCOMPLETE;
    }
  }

  private static String describe(LoginsReply reply) {
    var lines = new ArrayList<String>();
    if (reply.logins().isEmpty() && reply.unnamed().isEmpty()) {
      lines.add("No logins found.");
    } else {
      lines.addAll(LoginTable.of(reply.logins(), reply.unnamed()));
    }
    for (String region : reply.unanswered()) {
      lines.add(region + " did not answer. Ask one of its own servers for its logins.");
    }
    if (reply.next() != null) {
      lines.add("There may be more. Add --after " + reply.next());
    }
    return String.join("\n", lines);
  }
}
