package latchkey.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.MutableCoercionConfig;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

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

  /** Loaded only where a request or a file is read. */
  private static final class Strict {
    static final JsonMapper FILES =
        MAPPER
            .rebuild()
            .addModule(new SimpleModule().addDeserializer(String.class, new WholeCharacters()))
            .build();

    /** Takes nothing but a boolean for a flag, and nothing but a number for a number. */
    static final JsonMapper REQUESTS =
        FILES
            .rebuild()
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(LogicalType.Boolean, Strict::takeNoEmptyText)
            .withCoercionConfig(LogicalType.Integer, Strict::takeNoEmptyText)
            .build();

    private static void takeNoEmptyText(MutableCoercionConfig type) {
      type.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail);
    }
  }

  /** JSON can spell half of a surrogate pair, which UTF-8 would store as a question mark. */
  private static final class WholeCharacters extends StringDeserializer {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) {
      String text = super.deserialize(parser, context);
      return text == null
              || text.codePoints().noneMatch(it -> Character.getType(it) == Character.SURROGATE)
          ? text
          : context.reportInputMismatch(String.class, "half of a surrogate pair");
    }
  }

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  /** An unknown field is an error here: a misspelt one would silently change what is asked. */
  public static <T> @Nullable T readRequest(InputStream json, Class<T> shape) {
    return Strict.REQUESTS.readValue(json, shape);
  }

  /** The same for a file's record, whose numbers and flags may be text. */
  public static <T> T bind(JsonNode tree, Class<T> shape) {
    return Strict.FILES.treeToValue(tree, shape);
  }

  /** An unknown field is skipped here, so that a server may be newer than its client. */
  public static <T> T readReply(byte[] json, Class<T> shape) {
    return MAPPER
        .readerFor(shape)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(json);
  }
}
