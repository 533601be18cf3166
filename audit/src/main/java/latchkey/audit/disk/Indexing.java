package latchkey.audit.disk;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import latchkey.audit.Extent;
import latchkey.linux.DurableFile;

/**
 * Keeps a folder's archives in {@linkplain FileIndex indexes across files}. Sixteen archives make
 * an index, and sixteen indexes of one tier a larger one, so a search asks few of either.
 *
 * <p>A segment has no index until it ends, which may be an hour. So it also has the growing ones
 * {@linkplain PageKeys learn their keys}.
 */
final class Indexing {
  static final String PREFIX = ".keys-";
  static final int MERGED_AT_ONCE = 16;

  /** Such an index has up to {@link FileIndex#MOST_ARCHIVES}. */
  private static final int LAST_TIER = 3;

  /** Files wait for the same thread to pack them. */
  private static final long TURN_NS = SECONDS.toNanos(1);

  /**
   * A search reads so many records in about 0.2 s. One server's segment is full by then, and so
   * needs no learning, which takes 1 µs a record.
   */
  static final long MOST_UNLEARNT = 400_000;

  private static final int BUFFER_BYTES = 64 << 10;

  private final Catalogue catalogue;
  private final ExecutorService thread;
  private Future<?> job = completedFuture(null);
  private long changesSeen = -1;

  // These are for that thread alone.
  private final Map<FileIndex, List<Volume>> indexes = new LinkedHashMap<>();

  /** The paths of archives whose own index could not be read. Searches then find that out. */
  private final Set<Path> unreadable = new HashSet<>();

  private boolean hasLoaded;
  private volatile boolean isDone;
  private volatile List<FileIndex> inUse = List.of();

  Indexing(Catalogue catalogue, ExecutorService thread) {
    this.catalogue = catalogue;
    this.thread = thread;
  }

  /** Starts what is due, if anything may be, and reports the last turn's failure. */
  void step() throws ExecutionException, InterruptedException {
    Future<?> last = job;
    long changes = catalogue.changes();
    boolean mayBeDue =
        !isDone || changes != changesSeen || inUse.stream().anyMatch(FileIndex::hasFailed);
    if (last.isDone() && (mayBeDue || hasTooMuchUnlearnt())) {
      changesSeen = changes;
      job =
          thread.submit(
              () -> {
                learnKeys();
                return mayBeDue && takeTurn();
              });
      last.get();
    }
  }

  /** For that thread. Says whether nothing is left to do. */
  boolean takeTurn() throws IOException {
    isDone = false;
    if (!hasLoaded) {
      load();
      hasLoaded = true;
    }
    dropWhatHasGone();
    long endNs = System.nanoTime() + TURN_NS;
    boolean merged;
    do {
      merged = mergeIndexes() || mergeArchives();
      inUse = List.copyOf(indexes.keySet());
    } while (merged && System.nanoTime() - endNs < 0);
    isDone = !merged;
    return isDone;
  }

  private boolean hasTooMuchUnlearnt() {
    return catalogue.growing().stream().mapToLong(Volume::unlearnt).sum() > MOST_UNLEARNT;
  }

  /** For that thread. */
  void learnKeys() {
    long endNs = System.nanoTime() + TURN_NS;
    while (hasTooMuchUnlearnt() && System.nanoTime() - endNs < 0) {
      try {
        Volume most =
            catalogue.growing().stream().max(comparingLong(Volume::unlearnt)).orElse(null);
        if (most != null) {
          most.learnKeys();
        }
      } catch (IOException _) {
        // A search will read that page, and deal with it.
      }
    }
  }

  /** A crash may have left an index beside the one that it went into. The larger then wins. */
  private void load() throws IOException {
    var found = new ArrayList<FileIndex>();
    try (var files = Files.newDirectoryStream(catalogue.folder(), PREFIX + '*')) {
      for (Path path : files) {
        try {
          found.add(FileIndex.load(path));
        } catch (IOException _) {
          Files.deleteIfExists(path);
        }
      }
    }
    found.sort(comparingLong(FileIndex::tier));
    Map<Extent, List<Volume>> byRecords = unlisted().stream().collect(groupingBy(Volume::extent));
    for (FileIndex index : found) {
      var members = new ArrayList<Volume>();
      for (int number = 0; number < index.archives().size(); number++) {
        for (Volume volume : byRecords.getOrDefault(index.archives().get(number), List.of())) {
          volume.enter(new FileIndex.Entry(index, number));
          members.add(volume);
        }
      }
      indexes.put(index, members);
    }
  }

  /** An index that has lost half of its archives is written again, and so forgets their keys. */
  private void dropWhatHasGone() throws IOException {
    var present = new HashSet<>(catalogue.closed());
    for (FileIndex index : List.copyOf(indexes.keySet())) {
      List<Volume> members = membersOf(index);
      members.removeIf(it -> !present.contains(it) || numberOf(it, index) < 0);
      if (members.isEmpty() || index.hasFailed()) {
        members.forEach(it -> it.enter(null));
        delete(index);
      } else if (2 * members.size() <= index.archives().size()) {
        merge(List.of(index), index.tier());
      }
    }
  }

  private boolean mergeIndexes() throws IOException {
    for (int tier = 1; tier < LAST_TIER; tier++) {
      int wanted = tier;
      List<FileIndex> peers =
          indexes.keySet().stream()
              .filter(it -> it.tier() == wanted)
              .sorted(comparingLong(it -> it.archives().getFirst().oldestMs()))
              .limit(MERGED_AT_ONCE)
              .toList();
      if (peers.size() == MERGED_AT_ONCE) {
        merge(peers, tier + 1);
        return true;
      }
    }
    return false;
  }

  private void merge(List<FileIndex> parts, int tier) throws IOException {
    try (var draft = new Draft()) {
      for (FileIndex index : parts) {
        var numbers = new int[index.archives().size()];
        Arrays.fill(numbers, -1);
        for (Volume volume : membersOf(index)) {
          numbers[numberOf(volume, index)] = draft.add(volume);
        }
        draft.sources.add(index.asSource(numbers));
      }
      draft.write(tier);
    }
    for (FileIndex index : parts) {
      delete(index);
    }
  }

  private boolean mergeArchives() throws IOException {
    List<Volume> oldest =
        unlisted().stream()
            .filter(it -> !unreadable.contains(it.path()))
            .sorted(comparingLong(it -> it.extent().oldestMs()))
            .limit(MERGED_AT_ONCE)
            .toList();
    if (oldest.size() < MERGED_AT_ONCE) {
      return false;
    }
    try (var draft = new Draft()) {
      for (Volume volume : oldest) {
        draft.sources.add(new ArchiveSource(volume, draft.add(volume)));
      }
      draft.write(1);
    }
    return true;
  }

  private List<Volume> unlisted() {
    return catalogue.closed().stream()
        .filter(it -> it.entry() == null && it.isIndexed() && !it.extent().ranges().isEmpty())
        .toList();
  }

  private List<Volume> membersOf(FileIndex index) {
    return indexes.getOrDefault(index, List.of());
  }

  private static int numberOf(Volume volume, FileIndex index) {
    FileIndex.Entry entry = volume.entry();
    return entry != null && entry.index().equals(index) ? entry.number() : -1;
  }

  private void delete(FileIndex index) throws IOException {
    indexes.remove(index);
    Files.deleteIfExists(index.path());
  }

  private final class ArchiveSource implements FileIndex.Source {
    private final Path path;
    private final Archive archive;
    private final int number;

    ArchiveSource(Volume volume, int number) throws IOException {
      this.number = number;
      path = volume.path();
      unreadable.add(path);
      archive = (Archive) volume.open();
      unreadable.remove(path);
    }

    @Override
    public LongStream pairsIn(int part) throws IOException {
      try {
        return archive.hashesIn(part).mapToLong(hash -> FileIndex.pair(hash, number));
      } catch (IOException e) {
        unreadable.add(path);
        throw e;
      }
    }

    @Override
    public void close() throws IOException {
      archive.close();
    }
  }

  /** An index in the making. Archives with the same records share a number. */
  private final class Draft implements AutoCloseable {
    final List<FileIndex.Source> sources = new ArrayList<>();
    private final Map<Extent, Integer> numbers = new LinkedHashMap<>();
    private final Map<Volume, Integer> members = new HashMap<>();

    int add(Volume volume) {
      int number = numbers.computeIfAbsent(volume.extent(), _ -> numbers.size());
      members.put(volume, number);
      return number;
    }

    void write(int tier) throws IOException {
      Path draft = catalogue.folder().resolve("keys.draft");
      Path path = draft.resolveSibling(PREFIX + UUID.randomUUID());
      Files.deleteIfExists(draft);
      Files.createFile(draft, RotatingFile.PERMISSIONS);
      DurableFile.replace(
          path,
          draft,
          out -> {
            var buffered = new BufferedOutputStream(out, BUFFER_BYTES);
            FileIndex.write(tier, List.copyOf(numbers.keySet()), sources, buffered);
            buffered.flush();
          });
      FileIndex index = FileIndex.load(path);
      members.forEach((volume, number) -> volume.enter(new FileIndex.Entry(index, number)));
      indexes.put(index, new ArrayList<>(members.keySet()));
    }

    @Override
    public void close() throws IOException {
      for (FileIndex.Source source : sources) {
        source.close();
      }
    }
  }
}
