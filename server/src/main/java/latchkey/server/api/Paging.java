package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.api.Json;
import latchkey.api.ListReply;
import latchkey.model.Names;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import tools.jackson.core.JsonGenerator;

/**
 * The page that a request asks for. It is named by the last row before it, so any server can go on
 * with a list, and a row that is there throughout is listed exactly once.
 */
record Paging(String after, int limit) {
  private static final int DEFAULT_LIMIT = 1000;

  /** A page ends with the row that passes this. Under 1 MiB it is ordinary garbage to G1. */
  static final int PAGE_BYTES = 400 << 10;

  static Paging of(Parameters given) {
    return new Paging(
        Names.fold(given.find("after").orElse("")),
        (int) given.number("limit", DEFAULT_LIMIT, 1, ListReply.MAX_LIMIT));
  }

  /**
   * A {@link ListReply}.
   *
   * @param rows those after the last page, in order of their field {@code name}. Only as many are
   *     made as the page takes
   * @param about the reply's other fields, which are numbers and text
   */
  Reply reply(Stream<Map<String, Object>> rows, Map<String, Object> about) {
    return Reply.json(
        StreamedJson.object(
            json -> {
              write(rows.iterator(), json);
              about.forEach((name, value) -> json.writeName(name).writeRawValue(text(value)));
            }));
  }

  private void write(Iterator<Map<String, Object>> rows, JsonGenerator json) {
    json.writeArrayPropertyStart("records");
    String last = after;
    for (int count = 0, size = 0; count < limit && size < PAGE_BYTES && rows.hasNext(); count++) {
      Map<String, Object> row = rows.next();
      String text = text(row);
      json.writeRawValue(text);
      size += text.length();
      last = String.valueOf(row.get("name"));
    }
    json.writeEndArray();
    if (rows.hasNext()) {
      json.writeStringProperty("next", last);
    }
  }

  private static String text(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
