package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;

/**
 * Makes what was added to many segments durable with one sync.
 *
 * <p>The bytes are already in their segments, where readers find them, but are not synced there. A
 * file of the journal has them too, and is deleted only once those segments have been synced. After
 * a power loss, {@link #recover} puts them back.
 */
final class Journal {
  static final String PREFIX = ".journal-";

  private static final long SETTLE_AT_BYTES = 4 << 20;
  private static final long SETTLE_AFTER_NS = SECONDS.toNanos(10);

  /**
   * Recovery reads the files whole, so one takes no more than this while it waits to be settled.
   */
  private static final long MOST_BYTES = 32 << 20;

  /** One file, and the segments that it has bytes of. */
  private static final class Part {
    final PaddedFile file;
    final Set<String> segments = new HashSet<>();
    final long beganNs = System.nanoTime();
    boolean hasFailed;

    Part(PaddedFile file) {
      this.file = file;
    }

    boolean isDue() {
      return hasFailed
          || file.length() >= SETTLE_AT_BYTES
          || System.nanoTime() - beganNs > SETTLE_AFTER_NS;
    }
  }

  private final Path folder;
  private final String ownPrefix = PREFIX + UUID.randomUUID() + '-';
  private final Object settling = new Object();

  // These are guarded by this object's lock.
  private @Nullable Part current;
  private long parts;
  private @Nullable StandIn standIn;

  // These are guarded by the lock of settling.
  private @Nullable Part retired;
  private boolean syncHasFailed;

  Journal(Path folder) {
    this.folder = folder;
  }

  /** Returns true once the entries are durable. After false, sync their segments instead. */
  synchronized boolean commit(List<JournalEntry> entries) {
    if (current != null && (current.hasFailed || current.file.length() >= MOST_BYTES)) {
      return false;
    }
    try {
      if (current == null) {
        current = new Part(new PaddedFile(folder.resolve(ownPrefix + parts++)));
      }
      current.hasFailed = true;
      for (JournalEntry entry : entries) {
        current.segments.add(entry.segment());
      }
      long ns = System.nanoTime();
      if (latchkey.audit.Hops.on('R')) {
        standIn = standIn == null ? new StandIn(folder.resolve(".ring")) : standIn;
        standIn.commit(JournalEntry.encode(entries).remaining());
      } else {
        current.file.append(JournalEntry.encode(entries));
      }
      latchkey.audit.Hops.note("memberSync", ns);
      current.hasFailed = false;
      return true;
    } catch (IOException _) {
      return false; // If the disk is at fault, the segments' syncs report it.
    }
  }

  /**
   * Syncs the segments of the present file and deletes it. Commits go on meanwhile, in a new one.
   *
   * @param evenIfYoung whether to do so before the file is large or old
   */
  void settle(boolean evenIfYoung) throws IOException {
    synchronized (settling) {
      settleRetired();
      synchronized (this) {
        if (current != null && (evenIfYoung || current.isDue())) {
          retired = current;
          current = null;
        }
      }
      settleRetired();
    }
  }

  /** Linux may drop the pages of a failed sync, so they are then written again. */
  private void settleRetired() throws IOException {
    Part part = retired;
    if (part == null) {
      return;
    }
    long ns = System.nanoTime();
    part.file.close();
    if (syncHasFailed) {
      replay(List.of(part.file.path()));
    }
    syncHasFailed = true;
    for (String segment : part.segments) {
      restore(folder.resolve(segment), new JournalContents());
    }
    syncHasFailed = false;
    Files.deleteIfExists(part.file.path());
    retired = null;
    latchkey.audit.Hops.note("!journal", ns);
  }

  /** Call it before any segment of an earlier process is read. */
  void recover() throws IOException {
    List<Path> inherited;
    try (Stream<Path> files = Files.list(folder)) {
      inherited = files.filter(it -> isInherited(it.getFileName().toString())).toList();
    }
    replay(inherited);
    for (Path file : inherited) {
      Files.deleteIfExists(file);
    }
  }

  private boolean isInherited(String name) {
    return name.startsWith(PREFIX) && !name.startsWith(ownPrefix);
  }

  private static void replay(List<Path> files) throws IOException {
    var contents = new JournalContents();
    for (Path file : files.stream().filter(Files::exists).toList()) {
      contents.add(file);
    }
    for (Path segment : contents.segments()) {
      restore(segment, contents);
    }
  }

  /** A segment that has been compressed, deleted or cut shorter than an entry's start stays so. */
  private static void restore(Path segment, JournalContents contents) throws IOException {
    try (var file = FileChannel.open(segment, WRITE)) {
      for (JournalEntry entry : contents.fitting(segment, file.size())) {
        var bytes = ByteBuffer.wrap(entry.bytes());
        while (bytes.hasRemaining()) {
          file.write(bytes, entry.offset() + bytes.position());
        }
      }
      Syncs.force(file, false);
    } catch (NoSuchFileException _) {
      // Its name was synced before its first entry, so it was taken away since.
    }
  }
}
