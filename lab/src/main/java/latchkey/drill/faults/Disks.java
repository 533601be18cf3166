package latchkey.drill.faults;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.config.LabFile;
import latchkey.lab.Folders;

/** Each process's state on disk (a data directory, or a server's snapshots) and an earlier copy. */
final class Disks {
  private final Map<String, Path> folders = new HashMap<>();
  private final Set<String> servers = new HashSet<>();
  private final Path copies;

  Disks(LabFile lab, Path copies) {
    this.copies = copies;
    lab.servers().forEach(server -> servers.add(server.id()));
    for (LabFile.Region region : lab.regions()) {
      folders.put(region.directory().id(), Path.of(region.directory().dataDir()));
      region.stores().forEach(store -> folders.put(store.id(), Path.of(store.dataDir())));
      region.servers().forEach(server -> folders.put(server.id(), Path.of(server.snapshotDir())));
    }
  }

  void keepCopy(String id) {
    copy(folder(id), copies.resolve(id), servers.contains(id));
  }

  void wipe(String id) {
    children(folder(id)).forEach(Folders::delete);
  }

  /** Deletes all that the process wrote. */
  void destroy(String id, Path auditDir) {
    wipe(id);
    children(auditDir).forEach(Folders::delete);
  }

  void rollBack(String id) {
    wipe(id);
    copy(copies.resolve(id), folder(id), servers.contains(id));
  }

  private Path folder(String id) {
    return requireNonNull(folders.get(id));
  }

  /** A server never changes a finished snapshot, so a link is as good as gigabytes of copies. */
  private static void copy(Path from, Path to, boolean ofAServer) {
    try {
      if (Files.isDirectory(from)) {
        Files.createDirectories(to);
        children(from).forEach(child -> copy(child, to.resolve(from.relativize(child)), ofAServer));
      } else if (ofAServer && from.toString().endsWith(".snapshot")) {
        Files.createLink(to, from);
      } else {
        Files.copy(from, to);
      }
    } catch (NoSuchFileException vanished) {
      // A running server has dropped its oldest snapshot, so the copy goes without it too.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> children(Path folder) {
    try (var children = Files.list(folder)) {
      return children.toList();
    } catch (NoSuchFileException neverMade) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
