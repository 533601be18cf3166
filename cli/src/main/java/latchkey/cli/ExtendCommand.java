package latchkey.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import latchkey.api.EmergencyCalls.ExtensionReply;
import latchkey.api.EmergencyCalls.ExtensionRequest;
import latchkey.client.Client;
import latchkey.model.Settings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code latchkey extend}. */
@Command(
    description = {
      "Keep emergency grants working past the ceiling, in a region that is cut off.",
      "Two people with the admin right extend must each run it, within 15 minutes. The heal ends it."
    },
    footer = {"", "Sign in first: latchkey login USER --emergency --ssh-key FILE"})
final class ExtendCommand implements Callable<Integer> {
  @Option(
      names = "--here",
      required = true,
      description = "It holds only in the region that you are signed in to.")
  boolean here;

  @Option(
      names = "--for",
      required = true,
      paramLabel = "TIME",
      description = "From now, like 2h, and up to 24h. The shorter of the two people's counts.")
  private String duration = "";

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "For the audit log.")
  private String reason = "";

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Settings.parseDuration(duration);
    SavedSignIn saved =
        SavedSignIn.load()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "not signed in. Run: latchkey login USER --emergency --ssh-key FILE"));
    var request = new ExtensionRequest(Client.newRequestId(), duration, reason);
    try (Connection connection = cluster.connectForAnEmergency()) {
      CutOffRegion region =
          connection.cutOffRegion(cluster.region() != null ? cluster.region() : saved.region());
      ExtensionReply reply =
          region.atAnyServer(
              server -> Connection.await(server.extend(saved.signIn().credential(), request)));
      output.report(reply, describe(reply));
      if (saved.region() == null) {
        region.noteOnTheOthers().ifPresent(output::warn);
      }
    }
    return 0;
  }

  private static String describe(ExtensionReply reply) {
    return reply.state().equals("waiting")
        ? "This has extended nothing yet. A second person must run the same command in %s by %s."
            .formatted(reply.region(), reply.until())
        : "Extended by %s. Emergency grants work in %s until the heal or %s."
            .formatted(String.join(" and ", reply.people()), reply.region(), reply.until());
  }
}
