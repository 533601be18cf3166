package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.audit.Ranges;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one folder, and what they hold. Its lock is never held while the disk is used. */
final class Catalogue {
  private static final Logger LOG = LoggerFactory.getLogger(Catalogue.class);

  private final Path folder;
  private Volume live;

  /** By file name, and so from the oldest. */
  private final TreeMap<String, Volume> closed = new TreeMap<>();

  /** What the closed files hold, or null if that has to be worked out again. */
  private @Nullable Ranges heldInClosed;

  private final FileNumbers numbers;

  Catalogue(Path folder) {
    this.folder = folder;
    numbers = new FileNumbers(folder);
    live = new Volume(folder.resolve(Shelf.LIVE_FILE));
  }

  Path folder() {
    return folder;
  }

  synchronized Volume live() {
    return live;
  }

  synchronized List<Volume> closed() {
    return List.copyOf(closed.values());
  }

  /** From the oldest to the live one. */
  synchronized List<Volume> all() {
    var all = new ArrayList<>(closed.values());
    all.add(live);
    return all;
  }

  /** The same, without the closed ones if none of them holds any of these. */
  synchronized List<Volume> mayHold(Ranges wanted) {
    return heldInClosed().overlaps(wanted) ? all() : List.of(live);
  }

  synchronized Ranges held() {
    return heldInClosed().plus(live.extent().ranges());
  }

  synchronized boolean holds(Ranges records) {
    return records.minus(live.extent().ranges()).minus(heldInClosed()).isEmpty();
  }

  /** Call it when a closed file's extent has changed. */
  synchronized void recount() {
    heldInClosed = null;
  }

  /** Gives the live file the next number. */
  void closeLive() throws IOException {
    Path path = numbers.next();
    Volume full = live();
    full.rename(path);
    synchronized (this) {
      closed.put(nameOf(path), full);
      heldInClosed = heldInClosed == null ? null : heldInClosed.plus(full.extent().ranges());
      live = new Volume(folder.resolve(Shelf.LIVE_FILE));
    }
  }

  /** Takes in files that have been put in the folder, and forgets those that have left it. */
  void refresh() throws IOException {
    List<Volume> known = closed();
    Set<Path> present = list();
    for (Volume volume : known) {
      if (!present.contains(volume.path()) || volume.hasChanged()) {
        forget(volume);
      }
    }
    for (Path path : present) {
      if (!knows(path)) {
        takeIn(path);
      }
    }
  }

  /** Replaces a plain closed file with its archive, and never replaces another archive. */
  void compress(Volume volume) throws IOException {
    Path draft = folder.resolve(Volume.DRAFT);
    try {
      volume.compressTo(draft);
      if (!volume.isAtRest()) {
        return;
      }
      Path archive = Volume.archiveOf(volume.path());
      if (Files.exists(archive) && Files.mismatch(archive, draft) >= 0) {
        archive = Volume.archiveOf(numbers.next());
      }
      Path plain = volume.path();
      boolean numbering = volume.hasUnnumbered();
      DurableFile.rename(draft, archive);
      volume.moveTo(archive);
      synchronized (this) {
        closed.remove(nameOf(plain));
        closed.put(nameOf(archive), volume);
        heldInClosed = numbering ? null : heldInClosed;
      }
      Files.delete(plain);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  void delete(Volume volume) throws IOException {
    if (volume.isCompressed() || volume.isAtRest()) {
      forget(volume);
      Files.deleteIfExists(volume.path());
    }
  }

  /** A damaged file is put aside, so that its records count as lost and are copied here again. */
  void unreadable(Volume volume, IOException why) {
    if (why instanceof Archive.DamagedException) {
      Path path = volume.path();
      LOG.error("{} is damaged, and is renamed: {}", path, why.getMessage());
      try {
        Files.move(path, Path.of(path + "." + System.currentTimeMillis() + ".damaged"));
      } catch (IOException e) {
        LOG.warn("Cannot rename {}: {}", path, e.toString());
      }
      forget(volume);
    }
  }

  private void takeIn(Path path) throws IOException {
    var volume = new Volume(path);
    try {
      numbers.taken(path);
      volume.load();
    } catch (Archive.DamagedException | NoSuchFileException e) {
      if (volume.isAtRest()) {
        unreadable(volume, e);
      }
      return;
    }
    synchronized (this) {
      closed.putIfAbsent(nameOf(path), volume);
      heldInClosed = null;
    }
  }

  private synchronized void forget(Volume volume) {
    closed.remove(nameOf(volume.path()), volume);
    heldInClosed = null;
  }

  private synchronized boolean knows(Path path) {
    return closed.containsKey(nameOf(path));
  }

  private synchronized Ranges heldInClosed() {
    if (heldInClosed == null) {
      heldInClosed =
          Ranges.union(closed.values().stream().map(it -> it.extent().ranges()).toList());
    }
    return heldInClosed;
  }

  private Set<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return new TreeSet<>(files.filter(FileNumbers::isNumbered).toList());
    }
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }
}
