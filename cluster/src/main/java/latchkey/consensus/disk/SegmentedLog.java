package latchkey.consensus.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import latchkey.consensus.Position;
import org.jspecify.annotations.Nullable;

/**
 * A gapless run of entries in segment files. Every change is synced before it returns, and a crash
 * during one leaves a gapless run. One thread writes, and any may read.
 */
public final class SegmentedLog implements Closeable {
  private final Path directory;
  private final long segmentBytes;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** Keeps a reader off a file that is being cut or deleted. */
  private final ReentrantReadWriteLock removal = new ReentrantReadWriteLock();

  /** Raft asks for this one before each append and heartbeat. */
  private volatile @Nullable Entry last;

  private long neededFrom;

  private SegmentedLog(Path directory, long segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  static boolean existsIn(Path directory) throws IOException {
    return !files(directory).isEmpty();
  }

  static SegmentedLog open(Path directory, long segmentBytes) throws IOException {
    var log = new SegmentedLog(directory, segmentBytes);
    try {
      log.load();
      return log;
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  public long firstIndex() {
    return segments.firstKey();
  }

  public long lastIndex() {
    return tail().nextIndex() - 1;
  }

  /** The last entry's position, or the start if there is none. */
  Position end() {
    Entry entry = last;
    return entry == null ? Position.START : entry.position();
  }

  public @Nullable Entry read(long index) throws IOException {
    Entry cached = last;
    if (cached != null && cached.position().index() == index) {
      return cached;
    }
    removal.readLock().lock();
    try {
      var holder = segments.floorEntry(index);
      return holder == null ? null : holder.getValue().read(index);
    } finally {
      removal.readLock().unlock();
    }
  }

  public void append(List<Entry> entries) throws IOException {
    long next = lastIndex() + 1;
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).position().index() != next + i) {
        throw new IllegalArgumentException(entries.get(i).position() + " is not at " + (next + i));
      }
    }
    if (tail().end() >= segmentBytes) {
      segments.put(next, Segment.create(directory, next));
      deleteReleased();
    }
    tail().append(entries);
    last = entries.getLast();
  }

  /**
   * Lets go of the entries before an index. They stay readable until the next segment starts,
   * because Raft may already have decided to read one, and treats its absence as damage.
   */
  public void releaseBefore(long index) {
    neededFrom = index;
  }

  void truncateAfter(long index) throws IOException {
    removal.writeLock().lock();
    try {
      last = read(index);
      while (tail().firstIndex() > index + 1) {
        segments.pollLastEntry().getValue().delete();
      }
      tail().truncateFrom(Math.min(index + 1, tail().nextIndex()));
    } finally {
      removal.writeLock().unlock();
    }
  }

  /** Empties the log, which then goes on at this index. */
  void restartAt(long index) throws IOException {
    removal.writeLock().lock();
    try {
      last = null;
      while (!segments.isEmpty()) {
        segments.pollLastEntry().getValue().delete();
      }
      segments.put(index, Segment.create(directory, index));
    } finally {
      removal.writeLock().unlock();
    }
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  private void load() throws IOException {
    for (Path file : files(directory)) {
      Segment segment = Segment.open(file);
      Segment before = segments.isEmpty() ? null : tail();
      segments.put(segment.firstIndex(), segment);
      if (before != null && before.nextIndex() != segment.firstIndex()) {
        throw before.damageAt(before.nextIndex());
      }
    }
    if (segments.isEmpty()) {
      restartAt(1);
    }
    tail().cutTornTail();
    last = read(lastIndex());
  }

  private void deleteReleased() throws IOException {
    while (segments.size() > 1 && segments.firstEntry().getValue().nextIndex() <= neededFrom) {
      Segment oldest;
      removal.writeLock().lock();
      try {
        oldest = segments.pollFirstEntry().getValue();
      } finally {
        removal.writeLock().unlock();
      }
      oldest.delete();
    }
  }

  private Segment tail() {
    return segments.lastEntry().getValue();
  }

  private static List<Path> files(Path directory) throws IOException {
    try (var all = Files.list(directory)) {
      return all.filter(file -> file.toString().endsWith(Segment.SUFFIX)).sorted().toList();
    }
  }
}
