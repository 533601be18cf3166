package latchkey.drill.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A value in a file that a person wrote. Every complaint names the file and the value's place. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final Path file;
  private final String place;
  private final JsonNode node;
  private final Set<String> keysAsked = new LinkedHashSet<>();

  private Json(Path file, String place, JsonNode node) {
    this.file = file;
    this.place = place;
    this.node = node;
  }

  public static Json read(Path file) {
    try (var in = Files.newInputStream(file)) {
      return new Json(file, "", MAPPER.readTree(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new IllegalArgumentException(file + line + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Reads an object, then refuses any key that the reader did not ask for. */
  public <T> T object(Function<Json, T> reader) {
    require(node.isObject(), "must be an object");
    T value = reader.apply(this);
    for (String key : node.propertyNames()) {
      require(
          keysAsked.contains(key), "has the unknown key \"" + key + "\"; it takes " + keysAsked);
    }
    return value;
  }

  public Json get(String key) {
    return find(key).orElseThrow(() -> problem("lacks the key \"" + key + "\""));
  }

  public Optional<Json> find(String key) {
    keysAsked.add(key);
    return Optional.ofNullable(node.get(key))
        .filter(value -> !value.isNull())
        .map(value -> new Json(file, place.isEmpty() ? key : place + "." + key, value));
  }

  public <T> List<T> list(Function<Json, T> reader) {
    require(node.isArray(), "must be a list");
    var items = new ArrayList<T>();
    for (JsonNode item : node) {
      items.add(reader.apply(new Json(file, place + "[" + items.size() + "]", item)));
    }
    return List.copyOf(items);
  }

  public double number(long min, long max) {
    require(
        node.isNumber() && node.doubleValue() >= min && node.doubleValue() <= max,
        "must be a number from " + min + " to " + max);
    return node.doubleValue();
  }

  public double share() {
    return number(0, 1);
  }

  public int count(int max) {
    double value = number(0, max);
    require(value == Math.rint(value), "must be a whole number");
    return (int) value;
  }

  public long integer() {
    require(node.isIntegralNumber() && node.canConvertToLong(), "must be a 64-bit whole number");
    return node.longValue();
  }

  public boolean flag() {
    require(node.isBoolean(), "must be true or false");
    return node.booleanValue();
  }

  public String text() {
    require(node.isString(), "must be text");
    return node.stringValue();
  }

  /** The constant with this name in lower case. */
  public <E extends Enum<E>> E oneOf(Class<E> type) {
    E[] constants = type.getEnumConstants();
    var names = Arrays.stream(constants).map(each -> each.name().toLowerCase(Locale.ROOT)).toList();
    require(names.contains(text()), "must be one of " + names);
    return constants[names.indexOf(text())];
  }

  public void require(boolean holds, String complaint) {
    if (!holds) {
      throw problem(complaint);
    }
  }

  private IllegalArgumentException problem(String complaint) {
    return new IllegalArgumentException(
        file + ": " + (place.isEmpty() ? "the file" : place) + " " + complaint);
  }
}
