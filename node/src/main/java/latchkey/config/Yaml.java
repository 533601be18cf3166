package latchkey.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.api.Quotes;
import latchkey.model.Refused;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * A value in a YAML file that knows its line, so that every error can name it. It uses no data
 * binding, which is slow to load.
 */
public final class Yaml {
  private final Path file;
  private final String name;
  private final Node node;

  private Yaml(Path file, String name, Node node) {
    this.file = file;
    this.name = name;
    this.node = node;
  }

  static Yaml read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new ConfigException(file.toString(), "this is a folder, not a file");
    }
    try (var in = Files.newInputStream(file)) {
      return new Compose(LoadSettings.builder().build())
          .composeInputStream(in)
          .map(root -> new Yaml(file, "the file", root))
          .orElseThrow(() -> new ConfigException(file.toString(), "the file is empty"));
    } catch (MarkedYamlEngineException e) {
      throw new ConfigException(
          place(file, e.getProblemMark()), Quotes.yamlProblem(e.getProblem()));
    } catch (YamlEngineException e) {
      throw new ConfigException(
          file.toString(),
          e.getCause() instanceof CharacterCodingException
              ? "the file is not UTF-8 text"
              : String.valueOf(e.getMessage()));
    }
  }

  /** The text for maps, lists, strings and numbers. */
  public static String format(Object document) {
    var style = DumpSettings.builder().setDefaultFlowStyle(FlowStyle.BLOCK).build();
    return new Dump(style).dumpToString(document);
  }

  /** This mapping, once it is known to have no other keys than these. */
  Yaml allowing(String... keys) {
    entries()
        .forEach(
            (key, value) -> {
              if (!List.of(keys).contains(key)) {
                throw keyError(
                    key,
                    "unknown key "
                        + Quotes.ifLike(key, List.of(keys), "here")
                        + "; the keys are "
                        + String.join(", ", keys));
              }
            });
    return this;
  }

  Yaml get(String key) {
    return find(key).orElseThrow(() -> error("'" + key + "' is missing from " + name));
  }

  Optional<Yaml> find(String key) {
    return Optional.ofNullable(entries().get(key));
  }

  /** An optional list or mapping, which may also be left with every line commented out. */
  Optional<Yaml> section(String key) {
    return find(key)
        .filter(value -> !(value.node instanceof ScalarNode scalar && scalar.getValue().isEmpty()));
  }

  List<Yaml> itemsOf(String key) {
    return section(key).map(Yaml::items).orElse(List.of());
  }

  Map<String, Yaml> entriesOf(String key) {
    return section(key).map(Yaml::entries).orElse(Map.of());
  }

  Map<String, Yaml> entries() {
    var entries = new LinkedHashMap<String, Yaml>();
    for (NodeTuple tuple : tuples()) {
      Yaml key = keyOf(tuple);
      var value = new Yaml(file, "'" + key.text() + "'", tuple.getValueNode());
      if (entries.put(key.text(), value) != null) {
        throw key.error("'" + key.text() + "' is given twice");
      }
    }
    return entries;
  }

  List<Yaml> items() {
    if (!(node instanceof SequenceNode sequence)) {
      throw error(name + " must be a list");
    }
    return sequence.getValue().stream()
        .map(item -> new Yaml(file, "an item of " + name, item))
        .toList();
  }

  String text() {
    if (!(node instanceof ScalarNode scalar) || scalar.getValue().isEmpty()) {
      throw error(name + " must be a single value");
    }
    return scalar.getValue();
  }

  int integer(int least, int most) {
    long value = text().matches("[0-9]{1,10}") ? Long.parseLong(text()) : -1;
    if (value < least || value > most) {
      throw error(name + " must be a whole number from " + least + " to " + most);
    }
    return (int) value;
  }

  /** A relative path starts at the file's folder, so that the folder can be moved whole. */
  Path path() {
    return as(file.toAbsolutePath()::resolveSibling);
  }

  /** The parser reports bad text by throwing, as for {@link #checked}. */
  <T> T as(Function<String, T> parser) {
    return checked(() -> parser.apply(text()));
  }

  /** Blames this value for any {@link IllegalArgumentException} or {@link Refused}. */
  <T> T checked(Supplier<T> work) {
    try {
      return work.get();
    } catch (IllegalArgumentException | Refused e) {
      throw error(String.valueOf(e.getMessage()));
    }
  }

  ConfigException error(String problem) {
    return new ConfigException(place(file, node.getStartMark()), problem);
  }

  private ConfigException keyError(String key, String problem) {
    return tuples().stream()
        .map(this::keyOf)
        .filter(each -> each.text().equals(key))
        .findFirst()
        .orElse(this)
        .error(problem);
  }

  private List<NodeTuple> tuples() {
    if (!(node instanceof MappingNode mapping)) {
      throw error(name + " must hold keys and values");
    }
    return mapping.getValue();
  }

  private Yaml keyOf(NodeTuple tuple) {
    return new Yaml(file, "a key", tuple.getKeyNode());
  }

  private static String place(Path file, Optional<Mark> mark) {
    return file + mark.map(at -> ":" + (at.getLine() + 1)).orElse("");
  }
}
