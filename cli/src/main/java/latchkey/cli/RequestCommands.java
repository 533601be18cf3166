package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.api.DecisionRequest;
import latchkey.api.RequestsReply;
import latchkey.api.RoleRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey request}, {@code requests}, {@code approve} and {@code deny}. */
final class RequestCommands {
  private RequestCommands() {}

  @Command(
      description = "Ask for a role on some devices for a time.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Request implements Callable<Integer> {
    @Option(names = "--role", required = true, paramLabel = "ROLE", description = "The role.")
    private String role = "";

    @Option(
        names = "--device",
        required = true,
        split = ",",
        paramLabel = "DEVICE",
        description = "One or more.")
    private List<String> devices = new ArrayList<>();

    @Option(
        names = "--for",
        required = true,
        paramLabel = "TIME",
        description = "How long from the approval, such as 90m or 4h.")
    private String duration = "";

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "For the approver and the audit log.")
    private String reason = "";

    @Mixin private final ChangeOptions change = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
      return change.submit(
          (client, credential, id) ->
              client.requestRole(credential, new RoleRequest(id, role, devices, duration, reason)));
    }
  }

  @Command(description = "Approve somebody else's request.", footer = ChangeOptions.EXIT_CODES)
  static final class Approve implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "As 'latchkey requests' lists it.")
    private String request = "";

    @Mixin private final ChangeOptions change = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
      return change.submit(
          (client, credential, id) -> client.approve(credential, new DecisionRequest(id, request)));
    }
  }

  @Command(
      description = "Deny or withdraw a request, or end an approved one.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Deny implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "As 'latchkey requests' lists it.")
    private String request = "";

    @Mixin private final ChangeOptions change = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
      return change.submit(
          (client, credential, id) -> client.deny(credential, new DecisionRequest(id, request)));
    }
  }

  @Command(description = "List your requests for a role, and those that you may decide.")
  static final class Requests implements Callable<Integer> {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();
    @Mixin private final Output output = new Output();

    @Override
    public Integer call() throws IOException {
      try (Connection connection = cluster.connect()) {
        RequestsReply reply =
            Connection.await(connection.client().requests(connection.credential()));
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("ID", "STATE", "USER", "ROLE", "DEVICES", "FOR", "UNTIL", "BY", "REASON"));
        reply.requests().forEach(it -> rows.add(row(it)));
        output.report(
            reply,
            rows.size() == 1
                ? "There are no requests."
                : String.join("\n", new Aligner().lines(rows)));
      }
      return 0;
    }

    private static List<String> row(RequestsReply.Requested request) {
      Instant until = request.until();
      return List.of(
          request.id(),
          request.state(),
          request.user(),
          request.role(),
          String.join(",", request.devices()),
          request.duration(),
          until == null ? "-" : until.truncatedTo(ChronoUnit.SECONDS).toString(),
          requireNonNullElse(request.decidedBy(), "-"),
          Terminal.oneLine(request.reason()));
    }
  }
}
