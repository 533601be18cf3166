package latchkey.server.api.http;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import latchkey.model.Refused;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * JSON without data binding, for the small requests that a server must answer as soon as it starts.
 */
public final class StreamedJson {
  private static final JsonFactory FACTORY = new JsonFactory();

  private StreamedJson() {}

  /** An object with the fields that the callback writes. */
  public static byte[] object(Consumer<JsonGenerator> fields) {
    var out = new ByteArrayOutputStream(256);
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), out)) {
      json.writeStartObject();
      fields.accept(json);
      json.writeEndObject();
    }
    return out.toByteArray();
  }

  /**
   * Refuses a body that would fill the heap if it were bound to records. It keeps nothing, and
   * leaves errors of syntax to whoever binds the body.
   */
  public static void checkSize(InputStream body, int mostItems, long mostTokens) {
    try (JsonParser json = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      for (long tokens = 1; json.nextToken() != null; tokens++) {
        var context = json.streamReadContext();
        var container = json.currentToken().isStructStart() ? context.getParent() : context;
        if (tokens > mostTokens || container.getEntryCount() > mostItems) {
          throw Refused.invalid(
              "A change holds at most %d records, and %d names, values and brackets."
                  .formatted(mostItems, mostTokens));
        }
      }
    } catch (JacksonException _) {
      // Binding stops at the same place, and says why.
    }
  }

  /** Reads an object whose fields are strings with these names. A null counts as absent. */
  public static Map<String, String> strings(InputStream body, List<String> names) {
    return strings(body, names, List.of());
  }

  /** The same, but some of the names are of flags, which read as "true" or "false". */
  public static Map<String, String> strings(
      InputStream body, List<String> names, List<String> flags) {
    try (JsonParser json = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw Refused.invalid("The body must be a JSON object.");
      }
      var fields = new HashMap<String, String>();
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        if (!names.contains(name)) {
          throw Refused.invalid("The only fields here are " + String.join(", ", names) + ".");
        }
        JsonToken value = json.nextToken();
        boolean fits = flags.contains(name) ? value.isBoolean() : value == JsonToken.VALUE_STRING;
        if (value != JsonToken.VALUE_NULL
            && (!fits || fields.put(name, json.getString()) != null)) {
          throw Refused.invalid(
              "'%s' must be %s, given once."
                  .formatted(name, flags.contains(name) ? "true or false" : "a string"));
        }
      }
      if (json.nextToken() != null) {
        throw Refused.invalid("The body goes on after its JSON object.");
      }
      return fields;
    } catch (JacksonException e) {
      throw Refused.invalid("The body is not valid JSON.");
    }
  }
}
