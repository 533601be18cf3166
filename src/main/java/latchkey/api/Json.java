package latchkey.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Binds the API's records to JSON: names in snake case, absent values left out.
 *
 * <p>Loading this class loads Jackson's data binding, which is slow. A starting server keeps away
 * from it.
 */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              all -> all.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  /** An unknown field is an error here: a misspelt one would silently change what is asked. */
  public static <T> @Nullable T readRequest(InputStream json, Class<T> shape) {
    return MAPPER.readValue(json, shape);
  }

  /** As strict as {@link #readRequest}. */
  public static <T> T bind(JsonNode tree, Class<T> shape) {
    return MAPPER.treeToValue(tree, shape);
  }

  /** An unknown field is skipped here, so that a server may be newer than its client. */
  public static <T> T readReply(byte[] json, Class<T> shape) {
    return MAPPER
        .readerFor(shape)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(json);
  }
}
