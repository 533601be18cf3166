package latchkey.api.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import latchkey.api.Quotes;
import latchkey.api.RecordKind;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads one YAML file, a record at a time. Every scalar stays the text that was typed, so that a
 * secret of {@code 0123} or a name of {@code 1.10} never passes through a number.
 */
final class YamlEstate {
  private static final List<String> LIMITS_OF_A_GRANT =
      List.of(
          "devices",
          "device_groups",
          "all_device_groups",
          "from_addresses",
          "from",
          "until",
          "on_request");

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Set<String> NULLS = Set.of("", "~", "null", "Null", "NULL");
  private static final String LISTS = "principals, devices, roles, grants, platforms and upstreams";
  private static final List<String> KNOWN_NAMES =
      List.of(
          "principals",
          "devices",
          "roles",
          "grants",
          "platforms",
          "upstreams",
          "remove",
          "name",
          "address",
          "permit",
          "deny",
          "deny_always");
  private static final int MAX_DEPTH = 6;

  /** Ends the reading of a file whose structure is wrong. */
  private static final class Misplaced extends RuntimeException {
    Misplaced(String message) {
      super(message);
    }
  }

  private final Path file;
  private final EstateFiles estate;
  private final boolean isJson;
  private final Iterator<Event> events;
  private final Map<String, JsonNode> anchors = new HashMap<>();

  /** Of the record that is being read, by pointer. */
  private final Map<String, Integer> partLines = new HashMap<>();

  private int line = 1;

  private YamlEstate(Path file, InputStream in, EstateFiles estate) {
    this.file = file;
    this.estate = estate;
    var settings = LoadSettings.builder().setCodePointLimit(Integer.MAX_VALUE).build();
    Reader text = new YamlUnicodeReader(in);
    isJson = EstateFiles.ending(file).equals("json");
    events = new Parse(settings).parseReader(isJson ? new JsonWithoutTabs(text) : text).iterator();
  }

  static void read(Path file, EstateFiles estate) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      new YamlEstate(file, in, estate).documents();
    }
  }

  private void documents() {
    try {
      while (events.hasNext()) {
        Event event = next();
        if (event instanceof NodeEvent) {
          keys(event, this::topLevel);
        }
      }
    } catch (Misplaced e) {
      estate.error(here(), String.valueOf(e.getMessage()));
    } catch (MarkedYamlEngineException e) {
      // The exception's own message quotes the line, which may hold a secret.
      e.getProblemMark().ifPresent(mark -> line = mark.getLine() + 1);
      String hint = String.valueOf(e.getContext()).contains("alias") ? " Write * in quotes." : "";
      estate.error(
          here(), "This is not valid YAML: " + Quotes.yamlProblem(e.getProblem()) + "." + hint);
    } catch (YamlEngineException e) {
      estate.error(here(), "From about here, this is not plain text in UTF-8. Save it as that.");
    }
  }

  private void topLevel(String key, Event value) {
    if (key.equals("remove")) {
      keys(
          value,
          (list, names) -> {
            RecordKind kind = kind(list, "");
            items(names, false, (name, origin) -> estate.remove(kind, name, origin));
          });
    } else {
      RecordKind kind = kind(key, ", or remove");
      items(
          value,
          kind == RecordKind.PLATFORM || kind == RecordKind.ROLE,
          (fields, origin) -> estate.add(kind, fields, origin));
    }
  }

  private static RecordKind kind(String list, String alternative) {
    return RecordKind.ofPlural(list)
        .orElseThrow(
            () ->
                new Misplaced(
                    "There is no list %s. Use %s%s."
                        .formatted(
                            Quotes.ifLike(list, KNOWN_NAMES, "of this name"), LISTS, alternative)));
  }

  private void keys(Event start, BiConsumer<String, Event> each) {
    if (isNull(start)) {
      return;
    }
    if (start.getEventId() != Event.ID.MappingStart) {
      throw new Misplaced("Names of lists belong here: " + LISTS + ".");
    }
    for (Event key = next(); key.getEventId() != Event.ID.MappingEnd; key = next()) {
      each.accept(name(key), next());
    }
  }

  /** The lines of their parts are kept only for records that are few and long. */
  private void items(Event start, boolean withParts, BiConsumer<JsonNode, Origin> each) {
    if (isNull(start)) {
      return;
    }
    if (start.getEventId() != Event.ID.SequenceStart) {
      throw new Misplaced("A list belongs here, with '- ' before each item.");
    }
    for (Event item = next(); item.getEventId() != Event.ID.SequenceEnd; item = next()) {
      int first = line;
      partLines.clear();
      JsonNode node = node(item, 1, "");
      each.accept(node, new Origin(file, first, withParts ? Map.copyOf(partLines) : Map.of()));
    }
  }

  private JsonNode node(Event start, int depth, String pointer) {
    partLines.putIfAbsent(pointer, line);
    if (depth > MAX_DEPTH) {
      throw new Misplaced("Nothing in these files is nested this deeply.");
    }
    if (start instanceof AliasEvent alias) {
      return Optional.ofNullable(anchors.get(alias.getAlias().getValue()))
          .orElseThrow(
              () -> new Misplaced("This alias has no anchor. Quote text that starts with *."));
    }
    JsonNode node;
    if (start instanceof ScalarEvent scalar) {
      if (scalar.getTag().isPresent()) {
        throw new Misplaced("Tags are not read. Quote text that starts with !.");
      }
      node = isNull(scalar) ? NODES.nullNode() : NODES.stringNode(scalar.getValue());
    } else if (start.getEventId() == Event.ID.SequenceStart) {
      var list = NODES.arrayNode();
      for (Event item = next(); item.getEventId() != Event.ID.SequenceEnd; item = next()) {
        list.add(node(item, depth + 1, pointer + "/" + list.size()));
      }
      node = list;
    } else {
      node = fields(depth, pointer);
    }
    ((NodeEvent) start).getAnchor().ifPresent(anchor -> anchors.put(anchor.getValue(), node));
    return node;
  }

  private ObjectNode fields(int depth, String pointer) {
    ObjectNode fields = NODES.objectNode();
    for (Event key = next(); key.getEventId() != Event.ID.MappingEnd; key = next()) {
      String name = name(key);
      if (fields.has(name)) {
        throw new Misplaced(
            Quotes.ifLike(name, KNOWN_NAMES, "A field")
                + " is given twice. Is a '- ' missing before it?");
      }
      String part = pointer + "/" + name;
      partLines.put(part, line);
      fields.set(name, node(next(), depth + 1, part));
    }
    if (fields.get("<<") instanceof ObjectNode merged) {
      fields.remove("<<");
      merged.forEachEntry(fields::putIfAbsent);
    }
    // A program that rewrites YAML turns a blank into null. In JSON an emptied list stays a list.
    if (!isJson
        && fields.path("keys").isNull()
        && !fields.path("kind").asString("").equalsIgnoreCase("engineer")) {
      line = partLines.getOrDefault(pointer + "/keys", line);
      throw new Misplaced(
          "'keys' has nothing under it. Write 'keys: []' to revoke them all, or delete the line to keep them.");
    }
    for (String limit : LIMITS_OF_A_GRANT) {
      if (!isJson && fields.has("role") && fields.path(limit).isNull()) {
        line = partLines.getOrDefault(pointer + "/" + limit, line);
        throw new Misplaced(
            "'" + limit + "' is blank. Fill it in, or delete it for no such limit.");
      }
    }
    return fields;
  }

  private static String name(Event key) {
    if (key instanceof ScalarEvent scalar) {
      return scalar.getValue();
    }
    throw new Misplaced("A field's name belongs here.");
  }

  private static boolean isNull(Event event) {
    return event instanceof ScalarEvent scalar
        && scalar.isPlain()
        && NULLS.contains(scalar.getValue());
  }

  private Event next() {
    Event event = events.next();
    event.getStartMark().ifPresent(mark -> line = mark.getLine() + 1);
    return event;
  }

  private Origin here() {
    return new Origin(file, line);
  }
}
