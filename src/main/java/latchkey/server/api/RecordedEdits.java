package latchkey.server.api;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import latchkey.api.ChangesRequest;
import latchkey.api.Json;
import latchkey.api.RecordKind;
import latchkey.feed.View;
import latchkey.model.Edit;
import latchkey.model.Keyring;
import latchkey.model.Layout;
import latchkey.model.Refused;
import latchkey.server.api.http.Rejection;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Turns the audit log's {@code edit} records back into edits, by the rules of any other change. */
public record RecordedEdits(Keyring keyring, Layout layout) {
  /**
   * What a change did to one record, less its secrets.
   *
   * @param after the record as JSON, or nothing if it was removed
   */
  public record Recorded(RecordKind kind, String name, String after) {
    /** From the fields of an audit record. Empty if they name no record. */
    public static Optional<Recorded> of(Map<String, String> fields) {
      return Arrays.stream(RecordKind.values())
          .filter(kind -> fields.containsKey(kind.word()))
          .findFirst()
          .map(
              kind ->
                  new Recorded(
                      kind,
                      fields.getOrDefault(kind.word(), ""),
                      fields.getOrDefault("after", "")));
    }
  }

  /** Throws {@link Refused} unless they fit this view, all together. */
  public List<Edit> plan(List<Recorded> records, View view) {
    try {
      ObjectNode request = JsonMapper.shared().createObjectNode();
      for (Recorded record : records) {
        String list = record.kind().plural();
        if (record.after().isEmpty()) {
          request.withObjectProperty("remove").withArrayProperty(list).add(record.name());
        } else {
          request.withArrayProperty(list).add(JsonMapper.shared().readTree(record.after()));
        }
      }
      var specs = new Specs(keyring, layout, 1, view.level());
      return new ChangePlan(
              Json.bind(request, ChangesRequest.class), view.estate(), specs, LocalDate.EPOCH)
          .edits();
    } catch (Rejection | JacksonException e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
  }
}
