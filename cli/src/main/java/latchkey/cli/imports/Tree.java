package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * A value of JSON or of Terraform, with its line. The items of a list are fields of one name.
 *
 * @param key in small letters alone, so that the API's spelling and Terraform's are the same
 * @param text null for a block, and for what only Terraform can work out
 */
record Tree(Place place, String key, @Nullable String text, List<Tree> children) {
  Tree {
    key = key.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "");
  }

  /** One for each value of the file, as when several replies were appended to it. */
  static List<Tree> ofJson(Source file) {
    var all = new ArrayList<Tree>();
    try (JsonParser parser = JsonMapper.shared().createParser(file.text())) {
      while (parser.nextToken() != null) {
        read(file, parser, "", all);
      }
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
      throw new Place(file.name(), line).fault("This is not valid JSON.");
    }
    return all;
  }

  private static void read(Source file, JsonParser parser, String key, List<Tree> into) {
    var place = new Place(file.name(), parser.currentTokenLocation().getLineNr());
    switch (parser.currentToken()) {
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          read(file, parser, key, into);
        }
      }
      case START_OBJECT -> {
        var children = new ArrayList<Tree>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          read(file, parser, name, children);
        }
        into.add(new Tree(place, key, null, children));
      }
      case VALUE_NULL -> {}
      default -> into.add(new Tree(place, key, parser.getString(), List.of()));
    }
  }

  Stream<Tree> all(String name) {
    return children.stream().filter(it -> it.key.equals(name));
  }

  boolean has(String name) {
    return all(name).findAny().isPresent();
  }

  /** A field that is not known may narrow what the others say, or be one of them misspelt. */
  Tree withOnly(String names) {
    if (!children.stream().allMatch(it -> it.key.matches(names))) {
      throw new UntranslatableException("it has a field that is not known");
    }
    return this;
  }

  /** The items of a list, which the API wraps in one more field. */
  Stream<Tree> items(String name, String wrapper) {
    return all(name)
        .flatMap(it -> it.has(wrapper) ? it.all(wrapper) : Stream.of(it))
        .filter(it -> !it.children.isEmpty() || it.text != null);
  }

  /** Throws {@link UntranslatableException} if the field has no one plain value. */
  String text(String name, String otherwise) {
    List<Tree> found = all(name).toList();
    if (found.isEmpty()) {
      return otherwise;
    }
    String value = found.getFirst().text;
    if (value == null || found.size() > 1) {
      throw new UntranslatableException("its " + name + " is not written out");
    }
    return Source.readable(value, found.getFirst().place);
  }
}
