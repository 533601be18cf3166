package latchkey.cli;

import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.GrantSpec;
import latchkey.api.WhoamiReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code latchkey whoami}. */
@Command(description = "Show who you are signed in as, until when, and with what rights.")
final class WhoamiCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (Connection connection = cluster.connect()) {
      WhoamiReply self = Connection.await(connection.client().whoami(connection.credential()));
      output.report(self, describe(self));
      String state = self.state();
      if (state != null && !state.equals("current")) {
        output.warn(ListPages.behind(state, self.index()));
      }
    }
    return 0;
  }

  private static String describe(WhoamiReply self) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("name", self.name()));
    rows.add(List.of("kind", self.kind()));
    rows.add(List.of("groups", listed(self.groups())));
    rows.add(List.of("admin rights", self.admin() ? "all" : listed(self.adminRights())));
    if (!self.inviteGroups().isEmpty()) {
      rows.add(List.of("invite groups", listed(self.inviteGroups())));
    }
    rows.add(List.of("sign-in", self.signIn()));
    if (self.key() != null) {
      rows.add(List.of("key", self.key()));
    }
    rows.add(List.of("expires", self.expiresAt().truncatedTo(ChronoUnit.SECONDS).toString()));
    for (GrantSpec grant : self.grants()) {
      rows.add(List.of("grant", GrantWords.forItsHolder(grant)));
    }
    return String.join("\n", new Aligner().lines(rows));
  }

  private static String listed(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
