package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import latchkey.audit.Ranges;
import latchkey.linux.DurableFile;

/**
 * What each server's exporters have delivered, as a member remembers it: one file for each server
 * that has any. A server that is away thus still holds back the member's retention.
 */
public final class Holds {
  private static final String SUFFIX = ".delivered";

  /** An older value only holds back more, so a newer one is not worth many syncs. */
  private static final long SAVE_GAP_MS = 600_000;

  private final Path folder;
  private final Map<String, Optional<Ranges>> told = new ConcurrentHashMap<>();
  private final Map<String, Long> savedAtMs = new HashMap<>();
  private boolean loaded;

  public Holds(Path folder) {
    this.folder = folder;
  }

  /** Gives what the server said before. For any thread. The other methods are for one. */
  public Ranges tell(String server, Optional<Ranges> delivered) {
    Optional<Ranges> before = told.put(server, delivered);
    return before == null ? Ranges.NONE : before.orElse(Ranges.NONE);
  }

  /** Whether no exporter waits for any of these. */
  public boolean releases(Ranges records) {
    return loaded
        && told.entrySet().stream()
            .allMatch(
                hold ->
                    hold.getValue()
                        .map(delivered -> delivered.containsAll(records.ofServer(hold.getKey())))
                        .orElse(true));
  }

  /** Reads the files the first time, and brings them up to date. */
  public void save(long nowMs) throws IOException {
    if (!loaded) {
      load();
    }
    for (var hold : told.entrySet()) {
      Path file = folder.resolve(hold.getKey() + SUFFIX);
      Long lastMs = savedAtMs.get(hold.getKey());
      if (hold.getValue().isEmpty()) {
        Files.deleteIfExists(file);
        savedAtMs.remove(hold.getKey());
      } else if (lastMs == null || nowMs - lastMs > SAVE_GAP_MS) {
        DurableFile.replace(file, hold.getValue().get().text());
        savedAtMs.put(hold.getKey(), nowMs);
      }
    }
  }

  private void load() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(it -> it.toString().endsWith(SUFFIX)).toList()) {
        String name = file.getFileName().toString();
        told.putIfAbsent(
            name.substring(0, name.length() - SUFFIX.length()),
            Optional.of(Ranges.parse(Files.readString(file))));
      }
    }
    loaded = true;
  }
}
