package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import latchkey.audit.Batch;
import latchkey.audit.Page;
import latchkey.linux.DurableFile;
import latchkey.linux.Syncs;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live file, {@code audit.jsonl}, which is closed and given a number when it is full. For one
 * thread.
 *
 * <p>A file holds whole lines only. What a crash leaves of a line, or a failed write of its lines,
 * was never acknowledged from here, and is cut off before the next one is written.
 */
final class RotatingFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RotatingFile.class);
  static final FileAttribute<?> PERMISSIONS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));

  private static final int SCAN_BYTES = 8192;

  /** The live file as this process found it. */
  record Inherited(Volume volume, long length) {}

  private final Catalogue catalogue;
  private final long maxFileBytes;
  private final Scratch scratch = new Scratch();
  private final Sums sums = new Sums();
  private @Nullable OpenFile current;
  private @Nullable StandIn standIn;
  private @Nullable FileChannel twin;
  private @Nullable Inherited inherited;

  /** Where the lines that are known to be synced end, once the file has been opened. */
  private long end = Long.MAX_VALUE;

  /** Whether the name leads to something else than what was written, which is not added to. */
  private boolean displaced;

  RotatingFile(Catalogue catalogue, long maxFileBytes) {
    this.catalogue = catalogue;
    this.maxFileBytes = maxFileBytes;
  }

  /** Opens the file if need be, and gives its length. */
  long open() throws IOException {
    current();
    return end;
  }

  Inherited inherited() throws IOException {
    current();
    return requireNonNull(inherited);
  }

  /** Returns once the batches are on disk. After a failure, the next call starts afresh. */
  void append(List<Batch> batches) throws IOException {
    if (batches.isEmpty()) {
      return;
    }
    try {
      if (open() + batches.stream().mapToLong(it -> it.lines().length()).sum() > maxFileBytes) {
        rotate();
      }
      OpenFile file = current();
      long at = end;
      for (Batch batch : batches) {
        var lines = scratch.bytesOf(batch.lines());
        while (lines.hasRemaining()) {
          at += file.channel().write(lines);
        }
      }
      long ns = System.nanoTime();
      if (latchkey.audit.Hops.on('S') && latchkey.audit.Hops.slot() != 4) {
        twin = twin != null ? twin : FileChannel.open(catalogue.folder().resolve(".twin"), CREATE, java.nio.file.StandardOpenOption.APPEND);
        for (Batch batch : batches) {
          twin.write(scratch.bytesOf(batch.lines()));
        }
        twin.force(false);
      } else if (latchkey.audit.Hops.on('J') || latchkey.audit.Hops.on('S')) {
        standIn = standIn == null ? new StandIn(catalogue.folder().resolve(".ring")) : standIn;
        standIn.commit((int) (at - end) / 8);
      } else {
        Syncs.force(file.channel(), false);
      }
      latchkey.audit.Hops.note("ownSync", ns);
      if (!file.isInPlace(at)) {
        displaced = true;
        throw new IOException(file.path() + " has been moved or changed");
      }
      for (Batch batch : batches) {
        var lines = scratch.bytesOf(batch.lines());
        var page = new Page(end, lines.remaining(), batch.extent());
        sums.add(lines.duplicate());
        catalogue.live().appended(page, lines);
        end = page.end();
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Starts a new file if somebody has moved or changed this one. */
  void check() throws IOException {
    if (!current().isInPlace(end)) {
      displaced = true;
      close();
      current();
    }
  }

  /** Does nothing to an empty file. */
  void rotate() throws IOException {
    if (open() > 0) {
      long ns = System.nanoTime();
      close();
      catalogue.closeLive();
      end = 0;
      current();
      latchkey.audit.Hops.note("!rotate", ns);
    }
  }

  @Override
  public void close() throws IOException {
    sums.close();
    try (OpenFile _ = current) {
      current = null;
    }
  }

  private OpenFile current() throws IOException {
    if (current != null) {
      return current;
    }
    Path path = catalogue.live().path();
    DurableFile.createFolder(catalogue.folder());
    if (displaced || (inherited != null && path.toFile().length() < end)) {
      abandon(path);
    }
    OpenFile file = OpenFile.open(path, CREATE);
    try (FileChannel reading = FileChannel.open(path)) {
      end = Math.min(end, endOfLastLine(reading));
      file.channel().truncate(end);
      if (end > 0) {
        Syncs.force(
            file.channel(), false); // a process that was killed may have left lines unsynced
      }
      DurableFile.syncName(path);
      sums.open(path, reading, end);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    current = file;
    inherited = inherited == null ? new Inherited(catalogue.live(), end) : inherited;
    return file;
  }

  /** Whatever has the name now becomes a closed file, and is read like one that was moved in. */
  private void abandon(Path path) throws IOException {
    if (path.toFile().length() > 0) {
      Files.move(path, catalogue.nextName());
    }
    LOG.error("{} has been moved or changed, so a new one is started", path);
    catalogue.forgetLive();
    inherited = null;
    end = 0;
    displaced = false;
  }

  private static long endOfLastLine(FileChannel file) throws IOException {
    var block = ByteBuffer.allocate(SCAN_BYTES);
    for (long end = file.size(); end > 0; end -= SCAN_BYTES) {
      long start = Math.max(0, end - SCAN_BYTES);
      int read = file.read(block.clear().limit((int) (end - start)), start);
      for (int i = read - 1; i >= 0; i--) {
        if (block.get(i) == '\n') {
          return start + i + 1;
        }
      }
    }
    return 0;
  }
}
