package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import latchkey.api.ChangesRequest;
import latchkey.api.Json;
import latchkey.api.Problem.Flaw;
import latchkey.api.RecordKind;
import latchkey.model.Refusal;
import latchkey.model.estate.Estate;
import latchkey.server.api.PastChange.Named;
import latchkey.server.api.PastChange.Step;
import latchkey.server.api.http.Rejection;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The request that undoes a change. It names no principal and no old secret, so it can revive no
 * credential. It is then checked like any other, so it can move no device out of a lock.
 */
final class Reversal {
  private static final int MOST_LISTED = 100;

  private final PastChange past;
  private final Estate estate;
  private final ObjectNode request = JsonMapper.shared().createObjectNode();
  private final List<String> left = new ArrayList<>();

  Reversal(PastChange past, Estate estate) {
    this.past = past;
    this.estate = estate;
    past.steps().forEach(this::undo);
  }

  /** Throws {@link Rejection} if anything would be left, unless that is wanted. */
  ChangesRequest request(boolean partly, @Nullable String newDeviceSecret) {
    if (!left.isEmpty() && !partly) {
      throw new Rejection(
          Refusal.CONFLICT.httpStatus(),
          Refusal.CONFLICT.code(),
          "Change %d cannot be undone for %d of its %d records, so nothing was changed. Revert the later changes first, or undo the rest with --partly."
              .formatted(past.index(), left.size(), past.steps().size()),
          null,
          left.stream().limit(MOST_LISTED).map(it -> new Flaw("/index", it)).toList());
    }
    return Json.bind(request.put("new_device_secret", newDeviceSecret), ChangesRequest.class);
  }

  /** A sentence for each record that stays as it is, wholly or in part. */
  List<String> warnings() {
    var shown = new ArrayList<>(left.stream().limit(MOST_LISTED).toList());
    if (left.size() > shown.size()) {
      shown.add("So do " + (left.size() - shown.size()) + " more.");
    }
    return shown;
  }

  private void undo(Step step) {
    Named record = step.record();
    if (!List.of(RecordKind.DEVICE, RecordKind.ROLE, RecordKind.GRANT).contains(record.kind())) {
      left.add(
          "The %s stays, since only devices, roles and grants are reverted.".formatted(record));
      return;
    }
    JsonNode now = treeOf(shown(record));
    JsonNode before = treeOf(step.before());
    if (!now.equals(treeOf(step.after())) && !now.equals(before)) {
      List<String> later = past.later().getOrDefault(record, List.of("a later change"));
      left.add("The %s stays as it is after %s.".formatted(record, String.join(", and ", later)));
      return;
    }
    if (step.changed().stream().anyMatch(it -> it.endsWith("secret"))) {
      left.add("The secrets of %s stay, since the old ones are not kept.".formatted(record));
    }
    String list = record.kind().plural();
    if (before instanceof ObjectNode fields) {
      if (record.kind() == RecordKind.DEVICE) {
        fields.put("keep_short_secret", true);
      }
      request.withArrayProperty(list).add(RecordedEdits.asARequestHasIt(fields));
    } else if (!now.isMissingNode()) {
      request.withObjectProperty("remove").withArrayProperty(list).add(record.name());
    }
  }

  private String shown(Named record) {
    String name = record.name();
    return switch (record.kind()) {
      case DEVICE -> shown(Shape.DEVICE, name, estate.devices().get(name));
      case ROLE -> shown(Shape.ROLE, name, estate.policy().roles().get(name));
      default -> shown(Shape.GRANT, name, estate.policy().grants().get(name));
    };
  }

  private static <T> String shown(Shape<T> shape, String name, @Nullable T record) {
    Map<String, Object> fields = record == null ? null : shape.shown(name, record);
    return fields == null ? "" : new String(Json.write(fields), UTF_8);
  }

  private static JsonNode treeOf(String json) {
    return JsonMapper.shared().readTree(json);
  }
}
