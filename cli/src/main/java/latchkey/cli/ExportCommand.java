package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.api.ListReply;
import latchkey.api.RecordKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code latchkey export}. */
@Command(
    description =
        "Print the estate of one moment as apply takes it. It has no secrets, so it is no backup.")
final class ExportCommand implements Callable<Integer> {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** What {@code apply} takes these fields for if they are left out. */
  private static final Map<String, JsonNode> DEFAULTS =
      Map.of(
          "groups", NODES.arrayNode(),
          "admin", NODES.booleanNode(false),
          "require_message_authenticator", NODES.booleanNode(true),
          "disconnect_port", NODES.numberNode(0),
          "no_fallback", NODES.booleanNode(false),
          "other_addresses", NODES.arrayNode());

  @Parameters(
      paramLabel = "LIST",
      description = "Only these lists, such as devices (default: all of them).")
  private List<String> lists = List.of();

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<String> all = Stream.of(RecordKind.values()).map(RecordKind::plural).toList();
    if (!all.containsAll(lists)) {
      throw new IllegalArgumentException("the lists are " + String.join(", ", all));
    }
    var text = new RecordText(output.isJson());
    try (Connection connection = cluster.connect()) {
      var pages = new ListPages(connection.client(), connection.credential(), output);
      List<String> wanted = lists.isEmpty() ? all : lists.stream().distinct().toList();
      ListReply first =
          pages.read(wanted.getFirst(), Map.of("snapshot", ListReply.NEW_SNAPSHOT), 1, _ -> true);
      for (String list : wanted) {
        var query = new HashMap<>(Map.of("snapshot", requireNonNull(first.snapshot())));
        // Release 0.4.0 neither serves nor applies this list.
        if (lists.isEmpty()
            && list.equals(RecordKind.UPSTREAM.plural())
            && !pages.hasAny(list, query)) {
          continue;
        }
        if (list.equals(RecordKind.PLATFORM.plural())) {
          // Applying a shipped one after an upgrade would put this release's version back.
          query.put("only", "own");
        }
        output.print(text.startList(list));
        pages.read(
            list, query, Long.MAX_VALUE, page -> output.print(text.records(asApplied(page))));
        output.print(text.endList());
      }
    }
    if (!output.print(text.end())) {
      throw new IOException("the export could not be written in full");
    }
    return 0;
  }

  private static List<JsonNode> asApplied(ListReply page) {
    for (JsonNode record : page.records()) {
      ((ObjectNode) record).remove(ListReply.STATUS);
      record.properties().removeIf(field -> field.getValue().equals(DEFAULTS.get(field.getKey())));
      if (record.has("all_device_groups") && record.path("device_groups").isEmpty()) {
        ((ObjectNode) record).remove("device_groups");
      }
    }
    return page.records();
  }
}
