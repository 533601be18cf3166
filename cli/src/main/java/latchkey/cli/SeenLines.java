package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import latchkey.api.LineSpec;

/**
 * Each line of one cluster as this admin was last shown it. The admin checks a box after that, so a
 * close that sends this back ends no shell that the check missed.
 */
record SeenLines(SeenFile file) {
  /** Besides those of the newest listing. */
  private static final int MOST_EARLIER_LINES = 10_000;

  private record Saved(List<LineSpec> lines) {}

  static SeenLines ofCluster(Path ca) throws IOException {
    return new SeenLines(SeenFile.ofCluster("lines", ca));
  }

  /** Of the same cluster. */
  SeenNames names() {
    return new SeenNames(new SeenFile("names", file.cluster()));
  }

  /** By {@link LineSpec#whereKept}, the oldest first. */
  SequencedMap<LineSpec, LineSpec> load() throws IOException {
    var lines = new LinkedHashMap<LineSpec, LineSpec>();
    file.read(Saved.class, Saved::lines)
        .orElse(List.of())
        .forEach(line -> lines.put(line.whereKept(), line));
    return lines;
  }

  void add(List<LineSpec> shown) throws IOException {
    if (shown.isEmpty()) {
      return;
    }
    SequencedMap<LineSpec, LineSpec> lines = load();
    // A line may span two pages, and the earlier of them showed less of it.
    shown.reversed().forEach(line -> lines.putLast(line.whereKept(), line));
    while (lines.size() > shown.size() + MOST_EARLIER_LINES) {
      lines.pollFirstEntry();
    }
    file.write(new Saved(List.copyOf(lines.values())));
  }
}
