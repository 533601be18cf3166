package latchkey.cli;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import latchkey.api.ListReply;
import latchkey.cli.ListView.Column;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey access}. */
@Command(
    description = "List the devices that a principal's grants reach, or who has one for a device.")
final class AccessCommand implements Callable<Integer> {
  private static final int SHOWN = 1000;

  @Parameters(
      arity = "0..1",
      paramLabel = "SUBJECT",
      description = "A principal's name, or device:NAME (default: yourself).")
  private @Nullable String subject;

  @Option(names = "--all", description = "Go on past the first " + SHOWN + ".")
  private boolean all;

  @Option(
      names = "--at",
      paramLabel = "T",
      converter = AuditCommand.Time.class,
      description = "As it was then, by the audit log, with the roles that could be requested.")
  private @Nullable Instant at;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  static AccessCommand about(String subject) {
    var command = new AccessCommand();
    command.subject = subject;
    return command;
  }

  @Override
  public Integer call() throws IOException {
    var query = new HashMap<>(query());
    boolean ofDevice = query.containsKey("device");
    String list = ofDevice ? "principals" : "devices";
    var columns =
        new ArrayList<>(
            List.of(
                Column.of(ofDevice ? "PRINCIPAL" : "DEVICE", "name"),
                Column.of("PRIVILEGE", "privilege"),
                ListView.STATE,
                Column.of("ROLES", "roles"),
                Column.of("GRANTS", "grants")));
    if (at != null) {
      query.put("at", at.toString());
      columns.add(Column.of("ON REQUEST", "requestable"));
    }
    var view = new ListView(output, list, columns);
    try (Connection connection = cluster.connect()) {
      ListReply last =
          new ListPages(connection.client(), connection.credential(), output)
              .read("access", query, all ? Long.MAX_VALUE : SHOWN, view::print);
      view.end(ofDevice ? "No grant lets anyone in." : "No grant reaches any device.");
      if (!all && last.next() != null) {
        output.warn(
            "These are the first %d of %d %s. Add --all for the rest."
                .formatted(SHOWN, view.total(), list));
      }
    }
    return 0;
  }

  private Map<String, String> query() {
    if (subject == null) {
      return Map.of();
    }
    String[] parts = (subject.contains(":") ? subject : "principal:" + subject).split(":", 2);
    if (!List.of("principal", "device").contains(parts[0])) {
      throw new IllegalArgumentException("a subject is a principal's name, or device:NAME");
    }
    return Map.of(parts[0], parts[1]);
  }
}
