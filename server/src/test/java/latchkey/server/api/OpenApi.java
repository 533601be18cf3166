package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** {@code docs/openapi.yaml}, and as much of JSON Schema as it uses. */
final class OpenApi {
  private static final JsonNode DOCUMENT = new YAMLMapper().readTree(Path.of("docs/openapi.yaml"));

  private OpenApi() {}

  static Collection<String> paths() {
    return DOCUMENT.get("paths").propertyNames();
  }

  static JsonNode schema(String name) {
    return DOCUMENT.at("/components/schemas").required(name);
  }

  static void checkRequest(String path, JsonNode body) {
    check(body, operation(path, "post").at("/requestBody/content/application~1json/schema"), path);
  }

  static void checkResponse(
      String path, String method, int status, String contentType, JsonNode body) {
    JsonNode responses = operation(path, method).get("responses");
    JsonNode response =
        responses.has("" + status) ? responses.get("" + status) : responses.required("default");
    JsonNode content = resolve(response).get("content").required(contentType.split(";", 2)[0]);
    if (content.has("schema")) {
      check(body, content.get("schema"), path);
    }
  }

  private static JsonNode operation(String path, String method) {
    return DOCUMENT.get("paths").required(path).required(method);
  }

  private static void check(JsonNode value, JsonNode reference, String where) {
    JsonNode schema = resolve(reference);
    switch (schema.get("type").asString()) {
      case "object" -> {
        assertThat(value.isObject()).as(where).isTrue();
        schema.path("required").forEach(name -> value.required(name.asString()));
        value.forEachEntry(
            (name, field) -> check(field, property(schema, name), where + " " + name));
      }
      case "array" -> {
        assertThat(value.isArray()).as(where).isTrue();
        value.forEach(item -> check(item, schema.get("items"), where));
      }
      case "integer" -> assertThat(value.isIntegralNumber()).as(where).isTrue();
      case "boolean" -> assertThat(value.isBoolean()).as(where).isTrue();
      default -> assertThat(value.isString()).as(where).isTrue();
    }
    if (schema.has("enum")) {
      assertThat(schema.get("enum").values()).as(where).contains(value);
    }
    if (schema.path("format").asString("").equals("date-time")) {
      assertThat(Instant.parse(value.asString())).isAfter(Instant.EPOCH);
    }
  }

  private static JsonNode property(JsonNode schema, String name) {
    JsonNode others = schema.path("additionalProperties");
    JsonNode named = schema.get("properties");
    return others.isObject() && !named.has(name) ? others : named.required(name);
  }

  private static JsonNode resolve(JsonNode node) {
    if (node.has("allOf")) {
      return merged(node.get("allOf"));
    }
    return node.has("$ref") ? resolve(DOCUMENT.at(node.get("$ref").asString().substring(1))) : node;
  }

  /** Of objects. Where two describe one field, the later is the narrower. */
  private static JsonNode merged(JsonNode parts) {
    ObjectNode whole = JsonNodeFactory.instance.objectNode().put("type", "object");
    for (JsonNode each : parts) {
      JsonNode part = resolve(each);
      whole.withObjectProperty("properties").setAll((ObjectNode) part.get("properties"));
      part.path("required").forEach(whole.withArrayProperty("required")::add);
    }
    return whole;
  }
}
