package latchkey.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import latchkey.api.Json;
import latchkey.cli.imports.Choices;
import latchkey.cli.imports.IseImport;
import latchkey.cli.imports.Source;
import latchkey.cli.imports.TacPlusImport;
import latchkey.cli.imports.Translation;
import latchkey.config.SecretFile;
import latchkey.model.Names;
import latchkey.model.Prefix;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code latchkey import}. */
@Command(
    description =
        "Translate the files of ISE or tac_plus into YAML for apply, and list all that could not be translated. It needs no cluster.")
final class ImportCommand implements Callable<Integer> {
  private static final long MOST_BYTES = 512 << 20;

  private record Untranslated(String file, String what, List<Integer> lines) {}

  private record Report(Map<String, Integer> written, List<Untranslated> untranslated) {}

  @Parameters(index = "0", paramLabel = "FORMAT", description = "ise or tac_plus.")
  private String format = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "A tac_plus.conf, or ISE's CSV, JSON or Terraform.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "Where to write the YAML. It holds the devices' secrets.")
  private @Nullable Path out;

  @Option(
      names = "--place",
      paramLabel = "PLACE=REGION",
      description = "The region of the devices in this location or network. * is all others.")
  private Map<String, String> regions = new HashMap<>();

  @Option(
      names = "--platform",
      paramLabel = "NAME=PLATFORM",
      description = "The platform of the devices of this type, model or network. * is all others.")
  private Map<String, String> platforms = new HashMap<>();

  @Option(
      names = "--network",
      paramLabel = "PREFIX",
      description = "An address or network whose devices use the global key of a tac_plus.conf.")
  private List<String> networks = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "WORD",
      description = "Starts the name of each role and grant. The default is ise or tac.")
  private @Nullable String prefix;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Path yaml = requireNonNull(out);
    boolean isIse = format.equals("ise");
    if (!isIse && !format.equals("tac_plus")) {
      throw new IllegalArgumentException("the formats are ise and tac_plus");
    }
    var choices =
        new Choices(
            regions,
            platforms,
            networks.stream().map(Prefix::parse).toList(),
            Names.label("prefix", requireNonNullElse(prefix, isIse ? "ise" : "tac")));
    List<Source> sources = read(yaml);
    Translation result =
        isIse ? IseImport.of(sources, choices) : TacPlusImport.of(sources, choices);
    var lists = new LinkedHashMap<String, List<?>>();
    lists.put("principals", result.principals());
    lists.put("devices", result.devices());
    lists.put("roles", result.roles());
    lists.put("grants", result.grants());
    SecretFile.write(yaml, yamlOf(lists));
    var counts = new LinkedHashMap<String, Integer>();
    lists.forEach((name, records) -> counts.put(name, records.size()));
    var report = new Report(counts, untranslated(result));
    output.report(report, output.isJson() ? "" : describe(report, yaml));
    return 0;
  }

  private List<Source> read(Path yaml) throws IOException {
    var sources = new ArrayList<Source>();
    for (Path file : files) {
      if (Files.exists(yaml) && Files.isSameFile(file, yaml)) {
        throw new IllegalArgumentException("--out would replace " + file);
      }
      if (Files.size(file) > MOST_BYTES) {
        throw new IllegalArgumentException(file + " has over 512 MiB");
      }
      Source source = Source.of(file.toString(), Files.readAllBytes(file));
      if (source.text().isBlank()) {
        throw new IllegalArgumentException(file + ":1: The file is empty.");
      }
      sources.add(source);
    }
    return sources;
  }

  private static String yamlOf(Map<String, List<?>> lists) {
    var text = new RecordText(false);
    var yaml = new StringBuilder();
    lists.forEach(
        (name, records) ->
            yaml.append(text.startList(name))
                .append(
                    text.records(
                        records.stream()
                            .map(it -> Json.readReply(Json.write(it), JsonNode.class))
                            .toList()))
                .append(text.endList()));
    return yaml.append(text.end()).toString();
  }

  private static List<Untranslated> untranslated(Translation result) {
    return result.gaps().stream()
        .collect(
            groupingBy(
                it -> List.of(it.place().file(), it.what()),
                LinkedHashMap::new,
                mapping(it -> it.place().line(), toList())))
        .entrySet()
        .stream()
        .map(it -> new Untranslated(it.getKey().getFirst(), it.getKey().getLast(), it.getValue()))
        .toList();
  }

  private static String describe(Report report, Path yaml) {
    var text = new StringBuilder(report.untranslated().isEmpty() ? "" : "Left out or narrowed:\n");
    for (Untranslated it : report.untranslated()) {
      text.append(Terminal.oneLine(it.file() + ":" + ranges(it.lines()) + ": " + it.what()));
      text.append('\n');
    }
    text.append("Wrote ").append(yaml).append(':');
    report.written().forEach((list, count) -> text.append(" %s %d,".formatted(list, count)));
    text.setCharAt(text.length() - 1, '.');
    return text.append(" Next: latchkey apply --dry-run ").append(yaml).toString();
  }

  /** The lines are in order. */
  private static String ranges(List<Integer> lines) {
    var ranges = new ArrayList<String>();
    for (int first = 0, last = 0; first < lines.size(); first = ++last) {
      while (last + 1 < lines.size() && lines.get(last + 1) == lines.get(last) + 1) {
        last++;
      }
      ranges.add(lines.get(first) + (last == first ? "" : "-" + lines.get(last)));
    }
    return String.join(",", ranges);
  }
}
