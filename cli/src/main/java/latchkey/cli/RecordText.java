package latchkey.cli;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes named lists of records as they come, in JSON or in YAML, a record a line. Each list is in
 * brackets, so a file that was cut short inside one is no valid file, and cannot prune the rest.
 */
final class RecordText {
  private static final JsonMapper ASCII =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
  private static final Pattern PLAIN =
      Pattern.compile("[a-z][a-z0-9._@-]*|[0-9]+\\.[0-9]+\\.[0-9]+\\.[0-9/]+");

  /** Some readers of YAML take these for other things than text. */
  private static final Set<String> RESERVED =
      Set.of("null", "true", "false", "yes", "no", "on", "off", "y", "n");

  private final boolean json;
  private boolean anyField;
  private boolean anyRecord;

  RecordText(boolean json) {
    this.json = json;
  }

  /** One record in YAML, a field a line. */
  static CharSequence inFull(JsonNode record) {
    var text = new StringBuilder();
    record.forEachEntry(
        (name, value) -> {
          yaml(value, "\n  ", text.append(scalar(name)).append(": "));
          text.append('\n');
        });
    return text;
  }

  String number(String name, long value) {
    return field(name) + value;
  }

  String startList(String name) {
    anyRecord = false;
    return field(name) + "[";
  }

  CharSequence records(List<JsonNode> records) {
    var text = new StringBuilder();
    for (JsonNode record : records) {
      text.append(anyRecord ? ",\n  " : "\n  ");
      anyRecord = true;
      if (json) {
        text.append(json(record));
      } else {
        yaml(record, "\n    ", text);
      }
    }
    return text;
  }

  String endList() {
    return anyRecord ? "\n ]" : "]";
  }

  String end() {
    return json ? "}\n" : "\n";
  }

  private String field(String name) {
    String before = json ? (anyField ? ",\n" : "{") : (anyField ? "\n" : "");
    anyField = true;
    return before + (json ? '"' + name + '"' : name) + ": ";
  }

  /** Records inside a record, such as a role's rules, get a line each too. */
  private static void yaml(JsonNode value, String newLine, StringBuilder text) {
    String between = "";
    if (value.isObject()) {
      text.append('{');
      for (var field : value.properties()) {
        yaml(
            field.getValue(),
            newLine,
            text.append(between).append(scalar(field.getKey())).append(": "));
        between = ", ";
      }
      text.append('}');
    } else if (value.isArray()) {
      text.append('[');
      for (JsonNode item : value) {
        yaml(
            item,
            newLine + "  ",
            text.append(item.isObject() ? between.strip() + newLine : between));
        between = ", ";
      }
      text.append(']');
    } else {
      text.append(value.isString() ? scalar(value.asString()) : value.asString());
    }
  }

  private static String scalar(String text) {
    return PLAIN.matcher(text).matches() && !RESERVED.contains(text) ? text : json(text);
  }

  /** It is YAML too, which allows no raw DEL. */
  private static String json(Object value) {
    return ASCII.writeValueAsString(value).replace("\177", "\\u007f");
  }
}
