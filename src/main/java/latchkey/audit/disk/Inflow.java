package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import latchkey.audit.Packer;
import latchkey.audit.Piece;
import latchkey.audit.Tail;
import latchkey.linux.DurableFile;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;

/**
 * The segments that are growing in a member's folder. Each has a queue of its own, so that their
 * syncs go on at once, and the file system can merge them.
 */
final class Inflow {
  /** A sender ends its page within a second, so by now it has died or has turned elsewhere. */
  private static final long OPEN_PAGE_NS = SECONDS.toNanos(5);

  private static final long OPEN_SEGMENT_NS = MILLISECONDS.toNanos(Packer.LONGEST_MS + 60_000);

  /** See {@link WritersFiles#markOf}. */
  private static final long MARKED_NS = SECONDS.toNanos(3);

  private final Catalogue catalogue;
  private final Room room;
  private final Executor writers;
  private final Map<String, Segment> growing = new TreeMap<>();

  Inflow(Catalogue catalogue, Room room, Executor writers) {
    this.catalogue = catalogue;
    this.room = room;
    this.writers = writers;
  }

  synchronized CompletableFuture<Void> append(Piece piece, boolean vital) {
    Segment segment = growing.get(piece.segment());
    if (segment == null || segment.hasEnded) {
      Volume known = catalogue.named(piece.segment());
      if (known != null && known.isIndexed()) {
        return completedFuture(null);
      }
      if (known != null || piece.offset() > 0) {
        return failedFuture(new IOException("that segment is not growing here"));
      }
      segment = new Segment(piece.segment());
      growing.put(piece.segment(), segment);
    }
    return segment.queue.add(piece, piece.bytes().length, vital);
  }

  synchronized List<Tail> tails() {
    return growing.values().stream()
        .filter(it -> !it.hasEnded && !it.isForgotten())
        .map(it -> new Tail(it.name, it.length))
        .toList();
  }

  /** Closes those that nothing will be added to. They are then compressed like any other file. */
  void closeForsaken() throws IOException {
    close(it -> it.isForsaken() || it.isForgotten());
    for (Segment segment : marked()) {
      if (System.nanoTime() - segment.unmarkAtNs > 0) {
        segment.unmark();
      }
    }
  }

  void closeAll() throws IOException {
    close(_ -> true);
  }

  private synchronized List<Segment> marked() {
    return growing.values().stream().filter(it -> it.isMarked).toList();
  }

  private void close(Predicate<Segment> due) throws IOException {
    var closing = new ArrayList<Segment>();
    synchronized (this) {
      growing.values().removeIf(it -> it.hasEnded);
      for (Segment segment : growing.values()) {
        if (segment.queue.isIdle() && due.test(segment)) {
          segment.hasEnded = true;
          closing.add(segment);
        }
      }
    }
    for (Segment segment : closing) {
      segment.end();
    }
  }

  private final class Segment {
    final String name;
    final Volume volume;
    final WriteQueue<Piece> queue =
        new WriteQueue<>(room.guard(this::prepare, this::write), writers);
    @Nullable OpenFile file;
    volatile long length;
    volatile long deadlineNs = System.nanoTime() + OPEN_PAGE_NS;
    volatile boolean hasEnded;
    volatile boolean isMarked;
    volatile long unmarkAtNs;

    Segment(String name) {
      this.name = name;
      volume = Volume.growing(catalogue.folder().resolve(name));
    }

    boolean isForsaken() {
      return System.nanoTime() - deadlineNs > 0;
    }

    /** Whether its file has been put aside as damaged, or has left the folder. */
    boolean isForgotten() {
      return length > 0 && !volume.equals(catalogue.named(name));
    }

    void prepare() throws IOException {
      if (file == null) {
        DurableFile.createFolder(catalogue.folder());
      }
    }

    /** Several senders may bring the same bytes. Only those past the end are written. */
    void write(List<WriteQueue.Write<Piece>> group) throws IOException {
      var written = new ArrayList<Piece>(group.size());
      long end = length;
      try {
        for (WriteQueue.Write<Piece> write : group) {
          Piece piece = write.item();
          if (piece.end() > end && (hasEnded || piece.offset() > end)) {
            write.fail("that piece would leave a gap");
          } else if (piece.end() > end) {
            var bytes = ByteBuffer.wrap(piece.bytes()).position((int) (end - piece.offset()));
            while (bytes.hasRemaining()) {
              end += file().write(bytes);
            }
            written.add(piece);
          }
        }
        if (!written.isEmpty()) {
          Syncs.force(file(), false);
        }
        if (isForgotten() || (file != null && !file.isInPlace(end))) {
          catalogue.forget(volume);
          throw new IOException(name + " has been moved, changed or put aside as damaged");
        }
        if (!written.isEmpty()) {
          synced(written);
        }
      } catch (IOException e) {
        end();
        throw e;
      }
    }

    void synced(List<Piece> pieces) throws IOException {
      Piece last = pieces.getLast();
      pieces.forEach(volume::grew);
      length = last.end();
      boolean midPage = last.ending() == Piece.Ending.BATCH;
      deadlineNs = System.nanoTime() + (midPage ? OPEN_PAGE_NS : OPEN_SEGMENT_NS);
      if (last.ending() == Piece.Ending.SEGMENT) {
        volume.moveTo(volume.path());
        end();
      }
    }

    FileChannel file() throws IOException {
      if (file == null) {
        catalogue.startGrowing(volume);
        file = OpenFile.open(volume.path(), CREATE_NEW);
        Files.write(WritersFiles.markOf(volume.path()), new byte[0]);
        unmarkAtNs = System.nanoTime() + MARKED_NS;
        isMarked = true;
        DurableFile.syncName(volume.path());
      }
      return file.channel();
    }

    void end() throws IOException {
      try (OpenFile closing = file) {
        file = null;
        catalogue.stopGrowing(volume, closing != null);
        hasEnded = true;
      }
      unmark();
    }

    void unmark() throws IOException {
      if (isMarked) {
        isMarked = false;
        Files.deleteIfExists(WritersFiles.markOf(volume.path()));
      }
    }
  }
}
