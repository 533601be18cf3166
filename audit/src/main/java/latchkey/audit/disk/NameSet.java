package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.linux.DurableFile;

/**
 * A set of ids on disk, as the names of empty files, which need no room and cannot be torn. One
 * thread loads and saves.
 */
final class NameSet {
  private final Path folder;
  private final String prefix;
  private final Set<String> names;
  private final Set<String> saved = new HashSet<>();

  /** Other threads may change {@code names}. */
  NameSet(Path folder, String prefix, Set<String> names) {
    this.folder = folder;
    this.prefix = prefix;
    this.names = names;
  }

  void load() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(prefix))
          .forEach(name -> saved.add(name.substring(prefix.length())));
    }
    names.addAll(saved);
  }

  void save() throws IOException {
    Set<String> now = Set.copyOf(names);
    if (now.equals(saved)) {
      return;
    }
    for (String name : now) {
      if (!saved.contains(name)) {
        Files.write(folder.resolve(prefix + name), new byte[0]);
      }
    }
    for (String name : saved) {
      if (!now.contains(name)) {
        Files.deleteIfExists(folder.resolve(prefix + name));
      }
    }
    DurableFile.syncName(folder.resolve(prefix));
    saved.clear();
    saved.addAll(now);
  }
}
