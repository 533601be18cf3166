package latchkey.drill.faults;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import latchkey.lab.LabFile;

/** Each process's state on disk (a data directory, or a server's snapshots) and an earlier copy. */
final class Disks {
  private final Map<String, Path> folders = new HashMap<>();
  private final Path copies;

  Disks(LabFile lab, Path copies) {
    this.copies = copies;
    for (LabFile.Region region : lab.regions()) {
      folders.put(region.directory().id(), Path.of(region.directory().dataDir()));
      region.stores().forEach(store -> folders.put(store.id(), Path.of(store.dataDir())));
      region.servers().forEach(server -> folders.put(server.id(), Path.of(server.snapshotDir())));
    }
  }

  void keepCopy(String id) {
    Folders.copy(folder(id), copies.resolve(id));
  }

  void wipe(String id) {
    Folders.empty(folder(id));
  }

  void rollBack(String id) {
    wipe(id);
    Folders.copy(copies.resolve(id), folder(id));
  }

  private Path folder(String id) {
    return requireNonNull(folders.get(id));
  }
}
