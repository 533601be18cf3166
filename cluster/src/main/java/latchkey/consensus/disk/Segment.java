package latchkey.consensus.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import latchkey.linux.DurableFile;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One file of the log: a frame that holds its first index, entries, then zeros. One thread writes,
 * and any may read.
 */
final class Segment implements Closeable {
  static final String SUFFIX = ".log";

  private static final FileFormat FORMAT = new FileFormat("LKLG", 1);
  private static final int ENTRIES_AT =
      FileFormat.HEADER_BYTES + Long.BYTES + FileFormat.CHECKSUM_BYTES;

  /** Zeros are written this far ahead, because a sync is cheaper when the file has not grown. */
  private static final int GROWTH_BYTES = 256 << 10;

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;

  /** Where each entry starts, and after them where the next one will. */
  private int[] offsets = {ENTRIES_AT};

  private int count;
  private long fileBytes;

  private Segment(Path file, FileChannel channel) throws IOException {
    this.file = file;
    this.channel = channel;
    FORMAT.verify(file, channel, ENTRIES_AT);
    fileBytes = channel.size();
    ByteBuffer bytes = contents();
    firstIndex = bytes.getLong(FileFormat.HEADER_BYTES);
    for (Entry entry; (entry = Entry.at(bytes, end(), nextIndex(), nextIndex())) != null; ) {
      add(entry);
    }
  }

  static Segment create(Path directory, long firstIndex) throws IOException {
    Path draft = directory.resolve("segment.draft");
    Path file = directory.resolve("%020d%s".formatted(firstIndex, SUFFIX));
    FORMAT.writeDraft(draft, out -> out.writeLong(firstIndex));
    DurableFile.rename(draft, file);
    return open(file);
  }

  /** Finds the entries up to the first that is not intact. */
  static Segment open(Path file) throws IOException {
    var channel = FileChannel.open(file, READ, WRITE);
    try {
      return new Segment(file, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  long firstIndex() {
    return firstIndex;
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized int end() {
    return offsets[count];
  }

  /**
   * Removes what a crash left of the last write, and syncs the rest. Any part of that write may
   * have reached the disk, but an entry of a later write proves that this one was once complete.
   */
  void cutTornTail() throws IOException {
    ByteBuffer bytes = contents();
    long next = nextIndex();
    boolean torn = false;
    for (int offset = end(); offset < bytes.limit(); offset++) {
      torn |= bytes.get(offset) != 0;
      if (Entry.at(bytes, offset, next, next + bytes.limit()) != null
          && Entry.firstOfWrite(bytes, offset) > next) {
        throw damageAt(next);
      }
    }
    if (torn) {
      LoggerFactory.getLogger(Segment.class)
          .warn("{} ends in an unfinished write, which is cut off at entry {}", file, next);
    }
    truncateFrom(next);
  }

  /** Returns once the entries are synced. */
  void append(List<Entry> entries) throws IOException {
    int start = end();
    int size = entries.stream().mapToInt(Entry::size).sum();
    var bytes = ByteBuffer.allocate(start + size > fileBytes ? size + GROWTH_BYTES : size);
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).writeTo(bytes, i);
    }
    FileFormat.write(channel, start, bytes.clear());
    Syncs.force(channel, false);
    fileBytes = Math.max(fileBytes, start + bytes.capacity());
    entries.forEach(this::add);
  }

  @Nullable Entry read(long index) throws IOException {
    int from;
    int to;
    synchronized (this) {
      if (index < firstIndex || index >= nextIndex()) {
        return null;
      }
      from = offsets[(int) (index - firstIndex)];
      to = offsets[(int) (index - firstIndex) + 1];
    }
    Entry entry = Entry.at(FileFormat.read(channel, from, to - from), 0, index, index);
    if (entry == null) {
      throw damageAt(index);
    }
    return entry;
  }

  void truncateFrom(long index) throws IOException {
    synchronized (this) {
      count = (int) (index - firstIndex);
    }
    fileBytes = end();
    Syncs.force(channel.truncate(fileBytes), true);
  }

  void delete() throws IOException {
    close();
    Files.delete(file);
    DurableFile.syncName(file);
  }

  DamagedFileException damageAt(long index) {
    return new DamagedFileException(file, "entry " + index + " is missing or altered");
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private synchronized void add(Entry entry) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[count + 1] = offsets[count] + entry.size();
    count++;
  }

  private ByteBuffer contents() throws IOException {
    return FileFormat.read(channel, 0, Math.toIntExact(fileBytes));
  }
}
