package latchkey.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import latchkey.api.InvitationReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code latchkey invite}. */
@Command(
    description = {
      "Print an invitation, with which an engineer sets a password and a code secret, once.",
      "For admins. A password that the engineer has works until the invitation is used."
    })
final class InviteCommand implements Callable<Integer> {
  @Parameters(paramLabel = "USER", description = "An engineer that has been applied.")
  private String user = "";

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      InvitationReply invited =
          connection.signedIn(
              credential -> Connection.await(connection.client().invite(credential, user)));
      output.report(invited, invited.invitation());
      output.warn(
          """
          Send this privately to %s, for 'latchkey enrol'. It works once, until %s.
          It ends if you log out, or with: latchkey revoke %s\
          """
              .formatted(invited.user(), invited.expiresAt(), invited.id()));
    }
    return 0;
  }
}
