package latchkey.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import latchkey.api.ListReply;
import tools.jackson.databind.JsonNode;

/** Prints one list as its pages come: as a table, or with {@code --json} as JSON. */
final class ListView {
  record Column(String heading, Function<JsonNode, String> cell) {
    static Column of(String heading, String field) {
      return new Column(heading, row -> text(row.path(field)));
    }
  }

  /** Whatever keeps a principal or a device from ordinary use. */
  static final Column STATE = new Column("STATE", ListView::state);

  private final Output output;
  private final String list;
  private final List<Column> columns;
  private final Aligner aligner = new Aligner();
  private final RecordText json = new RecordText(true);
  private boolean started;
  private long total;

  ListView(Output output, String list, List<Column> columns) {
    this.output = output;
    this.list = list;
    this.columns = columns;
  }

  /** Returns false once nobody reads. */
  boolean print(ListReply page) {
    return print(page, page.records());
  }

  /** The same for some of the page's rows. */
  boolean print(ListReply page, List<JsonNode> rows) {
    total = requireNonNullElse(page.total(), total);
    if (output.isJson()) {
      String count = page.total() == null ? "" : json.number("total", total);
      String start = started ? "" : count + json.startList(list);
      started = true;
      return output.print(start + json.records(rows));
    }
    if (rows.isEmpty()) {
      return true;
    }
    var cells = new ArrayList<List<String>>();
    if (!started) {
      cells.add(columns.stream().map(Column::heading).toList());
    }
    started = true;
    rows.forEach(row -> cells.add(columns.stream().map(it -> it.cell().apply(row)).toList()));
    return output.print(String.join("\n", aligner.lines(cells)) + "\n");
  }

  /** As the first page gave it. */
  long total() {
    return total;
  }

  void end(String ifEmpty) {
    if (output.isJson()) {
      output.print(json.endList() + json.end());
    } else if (!started) {
      output.warn(ifEmpty);
    }
  }

  static String text(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(JsonNode::asString).collect(joining(","))
            : value.asString("");
    return text.isEmpty() ? "-" : Terminal.oneLine(text);
  }

  private static String state(JsonNode row) {
    JsonNode status = row.path(ListReply.STATUS);
    var words = new ArrayList<String>();
    if (status.path("locked").asBoolean(false)) {
      words.add("locked");
    }
    if (!status.path("enrolled").asBoolean(true)) {
      words.add("unenrolled");
    }
    if (status.path("rotating").asBoolean(false)) {
      words.add("rotating");
    }
    return words.isEmpty() ? "ok" : String.join(",", words);
  }
}
