package latchkey.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.api.CloseRequest;
import latchkey.api.LineSpec;
import latchkey.api.LoginsQuery;
import latchkey.api.LoginsReply;
import latchkey.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey logins close}. */
@Command(
    name = "close",
    description = {
      "End the logins on a line, and lift its bar.",
      "First check on the device that no revoked shell is left: the next login would revive it."
    })
final class CloseCommand implements Callable<Integer> {
  private record Report(List<LineSpec> closed) {}

  @Parameters(index = "0", paramLabel = "USER")
  private String user = "";

  @Parameters(index = "1", paramLabel = "DEVICE")
  private String device = "";

  @Option(names = "--from", paramLabel = "ADDRESS", description = "The line's remote address.")
  private @Nullable String from;

  @Option(names = "--port", paramLabel = "PORT", description = "The line's port.")
  private @Nullable String port;

  @Option(names = "--all", description = "Close every line that matches, if several do.")
  private boolean all;

  @Option(names = "--reason", paramLabel = "TEXT", description = "For the audit log.")
  private @Nullable String reason;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      Client client = connection.client();
      String credential = connection.credential();
      var query = new LoginsQuery(user, device, false, 0);
      List<LineSpec> lines =
          chosen(new LoginPages(client, credential, query).read(null, Integer.MAX_VALUE));
      for (LineSpec line : lines) {
        Connection.await(client.closeLine(credential, new CloseRequest(line, reason)));
      }
      output.report(new Report(lines), listed("Closed the line of ", lines));
    }
    return 0;
  }

  private List<LineSpec> chosen(LoginsReply found) {
    if (!found.unanswered().isEmpty()) {
      throw new IllegalStateException(
          String.join(" and ", found.unanswered()) + " did not answer. Ask a server there.");
    }
    List<LineSpec> lines =
        Stream.concat(found.logins().stream().map(LoginsReply.Login::line), found.bars().stream())
            .filter(line -> from == null || from.equals(line.remoteAddress()))
            .filter(line -> port == null || port.equals(line.port()))
            .distinct()
            .toList();
    if (lines.isEmpty()) {
      throw new IllegalArgumentException("no open line matches. See: latchkey logins");
    }
    if (lines.size() > 1 && !all) {
      throw new IllegalArgumentException(
          "several lines match. Add --from, --port or --all.\n" + listed("  ", lines));
    }
    return lines;
  }

  private static String listed(String prefix, List<LineSpec> lines) {
    return lines.stream().map(line -> prefix + LoginTable.describe(line)).collect(joining("\n"));
  }
}
