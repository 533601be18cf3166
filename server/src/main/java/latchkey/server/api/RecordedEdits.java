package latchkey.server.api;

import static java.util.Objects.requireNonNull;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.api.ChangesRequest;
import latchkey.api.Json;
import latchkey.api.RecordKind;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.layout.Layout;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.api.http.Rejection;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns the audit log's {@code edit} records back into edits, by the rules of any other change.
 *
 * @param standInSecret one that no box has, for each new device
 */
public record RecordedEdits(Keyring keyring, Layout layout, String standInSecret) {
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

    /** A role's. They come first, so they show even if later parts are missing. */
    public boolean hasVetoes() {
      return after.contains("{\"deny_always\":");
    }

    /** A grant without its conditions, if it can be read and does not wait for requests. */
    public Optional<Grant> coverage() {
      try {
        JsonNode grant = JsonMapper.shared().readTree(after);
        if (!grant.isObject() || grant.hasNonNull("on_request")) {
          return Optional.empty();
        }
        Function<String, List<String>> listed =
            field -> grant.path(field).valueStream().map(JsonNode::asString).toList();
        return Optional.of(
            new Grant(
                name,
                listed.apply("principal_groups"),
                listed.apply("device_groups"),
                grant.path("role").asString(""),
                listed.apply("principals"),
                listed.apply("devices"),
                listed.apply("all_device_groups"),
                Conditions.NONE,
                Optional.empty(),
                Optional.empty(),
                grant.path("emergency").asBoolean(false)));
      } catch (Refused | JacksonException _) {
        return Optional.empty();
      }
    }

    /** A device's, as far as they can be read. */
    public List<Prefix> addresses() {
      try {
        JsonNode device = JsonMapper.shared().readTree(after);
        return Stream.concat(
                Stream.of(device.path("address")), device.path("other_addresses").valueStream())
            .filter(JsonNode::isString)
            .map(address -> Prefix.parse(address.asString()))
            .toList();
      } catch (Refused | JacksonException _) {
        return List.of();
      }
    }
  }

  public boolean hasTheStandIn(Device device) {
    return DeviceSecrets.isAStandIn(keyring, device.sealedSecrets().getFirst());
  }

  /**
   * A sync puts an empty record in a leaver's place, which the log shows as one change. Only the
   * removal takes the leaver out of grants and requests.
   */
  private static Stream<Edit> afterItsRemoval(Edit edit, Estate before) {
    return edit instanceof Edit.PutPrincipal(Principal it)
            && it.synced().filter(synced -> !synced.id().isEmpty()).isPresent()
            && Optional.ofNullable(before.accounts().get(it.name()))
                .flatMap(old -> old.principal().synced())
                .equals(it.synced())
            && it.groups().isEmpty()
            && it.sso().isEmpty()
        ? Stream.of(new Edit.RemovePrincipal(it.name()), edit)
        : Stream.of(edit);
  }

  /** A request that gives an empty list there is taken for a template's slip. */
  static JsonNode asARequestHasIt(JsonNode record) {
    if (record.has("all_device_groups") && record.path("device_groups").isEmpty()) {
      ((ObjectNode) record).remove("device_groups");
    }
    return record;
  }

  /** Throws {@link Refused} unless they fit this view, all together. */
  public List<Edit> plan(List<Recorded> records, View view) {
    ChangePlan plan = planned(records, view.estate(), view.level());
    try {
      plan.checkLocks(view);
    } catch (Rejection e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
    return plan.edits().stream().flatMap(edit -> afterItsRemoval(edit, view.estate())).toList();
  }

  /** The role in this record of an edit. Throws {@link Refused} if it cannot be read whole. */
  public Role role(Recorded record, View view) {
    Estate after = after(List.of(record), view.estate(), view.level());
    return requireNonNull(after.policy().roles().get(record.name()));
  }

  /** What they would make of this estate if nothing were locked. */
  Estate after(List<Recorded> records, Estate estate, int level) {
    return planned(records, estate, level).after();
  }

  private ChangePlan planned(List<Recorded> records, Estate estate, int level) {
    try {
      ObjectNode request = JsonMapper.shared().createObjectNode();
      request.put("new_device_secret", DeviceSecrets.STAND_IN + standInSecret);
      for (Recorded record : records) {
        String list = record.kind().plural();
        if (record.after().isEmpty()) {
          request.withObjectProperty("remove").withArrayProperty(list).add(record.name());
        } else {
          JsonNode after = JsonMapper.shared().readTree(record.after());
          if (record.kind() == RecordKind.PRINCIPAL && after instanceof ObjectNode principal) {
            // The log leaves these out when they are empty, which a request takes for unchanged.
            principal.withObjectProperty("sso");
            principal.withObjectProperty("synced");
            principal.withArrayProperty("aliases");
            principal.withArrayProperty("emergency_keys");
          }
          request.withArrayProperty(list).add(asARequestHasIt(after));
        }
      }
      var specs = new Specs(keyring, layout, 1, level);
      return new ChangePlan(
          Json.bind(request, ChangesRequest.class), estate, specs, LocalDate.EPOCH);
    } catch (Rejection | JacksonException e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
  }
}
