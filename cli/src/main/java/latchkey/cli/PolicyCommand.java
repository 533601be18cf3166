package latchkey.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.ExplainReply;
import latchkey.api.ExplainRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey policy}. */
@Command(
    description = "Ask what the policy permits.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = PolicyCommand.Explain.class)
final class PolicyCommand {
  @Command(
      name = "explain",
      description = "Name the grant, role and rule that decide a command.",
      footer = "%nExits 0 if the command is permitted, 3 if it is denied, and 1 on an error.")
  static final class Explain implements Callable<Integer> {
    private static final int DENIED = 3;

    @Parameters(index = "0", paramLabel = "USER")
    private String user = "";

    @Parameters(index = "1", paramLabel = "DEVICE")
    private String device = "";

    @Parameters(
        index = "2..*",
        arity = "1..*",
        paramLabel = "COMMAND",
        description = "In full, as the device sends it. Put -- before one that has options.")
    private List<String> words = new ArrayList<>();

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description = "Judge by this time, such as 2027-03-01T22:00:00Z.")
    private @Nullable String at;

    @Option(
        names = "--from-address",
        paramLabel = "ADDRESS",
        description = "Where the user comes from.")
    private @Nullable String fromAddress;

    @Option(names = "--emergency", description = "Judge for an emergency sign-in.")
    private boolean emergency;

    @Mixin private final ClusterOptions cluster = new ClusterOptions();
    @Mixin private final Output output = new Output();

    @Override
    public Integer call() throws IOException {
      try (Connection connection = cluster.connect()) {
        // One word is a whole line. Otherwise joining them must not lose where an argument ends.
        boolean plain = words.size() == 1 || words.stream().allMatch(it -> it.matches("[^ ]+"));
        var request =
            new ExplainRequest(
                user,
                device,
                String.join(" ", words),
                plain ? null : words,
                at,
                fromAddress,
                emergency ? true : null);
        ExplainReply reply =
            Connection.await(connection.client().explain(connection.credential(), request));
        var lines = new ArrayList<>(verdict(reply));
        lines.addAll(reply.notes());
        output.report(reply, String.join("\n", lines));
        return reply.permit() ? 0 : DENIED;
      }
    }

    private List<String> verdict(ExplainReply reply) {
      if (reply.role() == null) {
        return List.of("Denied: no grant gives %s a role on %s.".formatted(user, device));
      }
      if (reply.part() == null) {
        return List.of("Denied: the command is empty, too long, or has a control character.");
      }
      String action = reply.permit() || Boolean.TRUE.equals(reply.unsent()) ? "permit" : "deny";
      return List.of(
          reply.permit() ? "Permitted." : "Denied.",
          "  grant    " + String.join(", ", reply.grants()),
          "  role     " + reply.role(),
          "  rule     "
              + (reply.rule() == null
                  ? "none matches"
                  : "%d: %s %s"
                      .formatted(
                          reply.rule(), action, Terminal.oneLine(String.valueOf(reply.pattern())))),
          "  command  " + reply.part());
    }
  }
}
