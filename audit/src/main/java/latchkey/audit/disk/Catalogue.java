package latchkey.audit.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.audit.DamagedException;
import latchkey.audit.Piece;
import latchkey.audit.Ranges;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one folder, and what they hold. Its lock is never held while the disk is used. */
final class Catalogue {
  private static final Logger LOG = LoggerFactory.getLogger(Catalogue.class);

  /** Long enough for the records of a file that cannot be read to be copied again. */
  private static final long RETRY_NS = SECONDS.toNanos(30);

  private static final String DAMAGED = ".damaged";

  private final Path folder;
  private volatile int damagedFiles;
  private Volume live;

  /** By file name, and so from the oldest. */
  private final TreeMap<String, Volume> closed = new TreeMap<>();

  private final TreeMap<String, Volume> growing = new TreeMap<>();

  /** The files that could not be read, and when. They count as holding nothing. */
  private final Map<Path, Long> failedAtNs = new HashMap<>();

  /** What the closed files hold, or null if that has to be worked out again. */
  private @Nullable Ranges heldInClosed;

  /** Whether a file is getting its numbers, and {@link #held} may not have them yet. */
  private volatile boolean numbering;

  private final FileNumbers numbers;
  private long changes;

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

  /** From the oldest to those that are still being written. */
  synchronized List<Volume> all() {
    var all = new ArrayList<>(closed.values());
    all.addAll(open());
    return all;
  }

  /** The first of those that holds any of these. */
  Optional<Volume> holding(Ranges wanted) {
    return mayHold(wanted).stream()
        .filter(it -> it.extent().ranges().overlaps(wanted))
        .min(Comparator.comparingLong(it -> it.extent().oldestMs()));
  }

  synchronized @Nullable Volume named(String name) {
    return growing.getOrDefault(name, closed.get(name));
  }

  synchronized Ranges held() {
    return heldInClosed()
        .plus(Ranges.union(open().stream().map(it -> it.extent().ranges()).toList()));
  }

  /** It is asked for every batch, so it looks at no other server's growing segments. */
  synchronized boolean holds(Ranges records) {
    Ranges lacking = records.minus(heldInClosed()).minus(live.extent().ranges());
    if (lacking.isEmpty() || growing.isEmpty()) {
      return lacking.isEmpty();
    }
    var servers = lacking.list().stream().map(Ranges.Range::server).distinct().toList();
    for (String prefix : Piece.prefixesFor(servers)) {
      for (Volume volume : growing.subMap(prefix, prefix + Character.MAX_VALUE).values()) {
        lacking = lacking.minus(volume.extent().ranges());
      }
    }
    return lacking.isEmpty();
  }

  /** Call it before the file is made, so that it is never taken for a closed one. */
  synchronized void startGrowing(Volume segment) {
    growing.put(nameOf(segment.path()), segment);
  }

  void stopGrowing(Volume segment, boolean exists) {
    segment.stoppedGrowing();
    synchronized (this) {
      if (growing.remove(nameOf(segment.path()), segment) && exists) {
        add(segment);
      }
    }
  }

  Path nextName() throws IOException {
    return numbers.next();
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
      add(full);
      live = new Volume(folder.resolve(Shelf.LIVE_FILE));
    }
  }

  /** Call it when the live file is no longer what was written. */
  synchronized void forgetLive() {
    live = new Volume(live.path());
  }

  synchronized boolean hasUnnumbered() {
    return live.hasUnnumbered()
        || closed.values().stream().anyMatch(Volume::hasUnnumbered)
        || numbering;
  }

  /** As of the last {@link #refresh}. */
  int damagedFiles() {
    return damagedFiles;
  }

  synchronized boolean hasUnreadableFiles() {
    return !failedAtNs.isEmpty();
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
    growing().stream().filter(Volume::isCutShort).forEach(this::forget);
    synchronized (this) {
      failedAtNs.keySet().retainAll(present);
    }
    for (Path path : present) {
      if (!knows(path) && !hasJustFailed(path)) {
        takeIn(path);
      }
    }
  }

  /** Deletes a closed file, all of whose records are in this archive. */
  void replace(Volume volume, Path archive) throws IOException {
    Path source = volume.path();
    numbering = volume.hasUnnumbered();
    try {
      volume.moveTo(archive);
      synchronized (this) {
        closed.remove(nameOf(source));
        add(volume);
      }
    } finally {
      numbering = false;
    }
    if (volume.hasUnreadableEnd()) {
      putAside(source, "only its start could be read, which is now in " + nameOf(archive));
    } else {
      long ns = System.nanoTime();
      Files.delete(source);
      latchkey.audit.Hops.note("!delete", ns);
      Files.deleteIfExists(Sums.beside(source));
    }
  }

  void delete(Volume volume) throws IOException {
    if (volume.isCompressed() || volume.isAtRest()) {
      forget(volume);
      Files.deleteIfExists(volume.path());
      Files.deleteIfExists(Sums.beside(volume.path()));
    }
  }

  /**
   * Its records count as lost, and so are copied again. A damaged file is put aside, and any other
   * is tried again later. The live file stays, since records are being added to it.
   */
  void unreadable(Volume volume, IOException why) {
    if (why instanceof DamagedException) {
      putAside(volume.path(), String.valueOf(why.getMessage()));
      forget(volume);
    } else if (!volume.equals(live())) {
      if (!(why instanceof NoSuchFileException) && noteFailure(volume.path())) {
        LOG.error(
            "Cannot read {}, so its records count as lost: {}", volume.path(), why.toString());
      }
      forget(volume);
    }
  }

  /** Says whether that is news. */
  private synchronized boolean noteFailure(Path path) {
    return failedAtNs.put(path, System.nanoTime()) == null;
  }

  private synchronized boolean hasJustFailed(Path path) {
    Long atNs = failedAtNs.get(path);
    return atNs != null && System.nanoTime() - atNs < RETRY_NS;
  }

  private static void putAside(Path path, String why) {
    LOG.error("{} is damaged, and is renamed: {}", path, why);
    try {
      Files.move(path, Path.of(path + "." + System.currentTimeMillis() + DAMAGED));
    } catch (IOException e) {
      LOG.warn("Cannot rename {}: {}", path, e.toString());
    }
  }

  /** It differs whenever a closed file has come, gone or been replaced. */
  synchronized long changes() {
    return changes;
  }

  private synchronized void add(Volume volume) {
    changes++;
    closed.put(nameOf(volume.path()), volume);
    heldInClosed = heldInClosed == null ? null : heldInClosed.plus(volume.extent().ranges());
  }

  private synchronized List<Volume> mayHold(Ranges wanted) {
    return heldInClosed().overlaps(wanted) ? all() : open();
  }

  private synchronized List<Volume> growing() {
    return List.copyOf(growing.values());
  }

  private synchronized List<Volume> open() {
    var open = new ArrayList<>(growing.values());
    open.add(live);
    return open;
  }

  private void takeIn(Path path) throws IOException {
    var volume = new Volume(path);
    try {
      numbers.taken(path);
      volume.load();
    } catch (IOException e) {
      if (!(e instanceof DamagedException) || volume.isAtRest()) {
        unreadable(volume, e);
      }
      return;
    }
    synchronized (this) {
      failedAtNs.remove(path);
      if (!knows(path)) {
        add(volume);
      }
    }
  }

  synchronized void forget(Volume volume) {
    changes++;
    closed.remove(nameOf(volume.path()), volume);
    growing.remove(nameOf(volume.path()), volume);
    heldInClosed = null;
  }

  private synchronized boolean knows(Path path) {
    return named(nameOf(path)) != null;
  }

  private synchronized Ranges heldInClosed() {
    if (heldInClosed == null) {
      heldInClosed =
          Ranges.union(closed.values().stream().map(it -> it.extent().ranges()).toList());
    }
    return heldInClosed;
  }

  private Set<Path> list() throws IOException {
    List<Path> all;
    try (Stream<Path> files = Files.list(folder)) {
      all = files.toList();
    }
    damagedFiles = (int) all.stream().filter(it -> nameOf(it).endsWith(DAMAGED)).count();
    return new TreeSet<>(
        all.stream()
            .filter(it -> FileNumbers.isNumbered(it) || Piece.namesSegment(nameOf(it)))
            .toList());
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }
}
