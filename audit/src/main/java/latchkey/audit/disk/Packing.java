package latchkey.audit.disk;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.audit.Page;
import latchkey.audit.Sifter;
import latchkey.audit.columns.ColumnWriter;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;

/**
 * Replaces archives of lines with archives by column. A thread of its own writes each draft, since
 * that may get no CPU for minutes. The shelf's tidying thread does all else, so that it never lists
 * the folder while a file is being replaced.
 */
final class Packing {
  /** A smaller file gains too little. */
  static final int LEAST_RECORDS = 10_000;

  /** By then the other members have the end of a segment, which they can get only as lines. */
  private static final Duration LEAST_AGE = Duration.ofSeconds(5);

  private static final String DRAFT = "packing.draft";

  private record Job(Volume volume, Path source, Future<?> written) {}

  private final Catalogue catalogue;
  private final ExecutorService thread;
  private final Supplier<Sifter.Masking> masking;
  private final Path draft;
  private final Set<Path> unusual = new HashSet<>();
  private @Nullable Job job;

  private boolean hasBegun;

  Packing(Catalogue catalogue, ExecutorService thread, Supplier<Sifter.Masking> masking) {
    this.catalogue = catalogue;
    this.thread = thread;
    this.masking = masking;
    draft = catalogue.folder().resolve(DRAFT);
  }

  boolean isIdle() {
    return job == null;
  }

  /**
   * Puts the last draft in place if it is written, and starts one of the newest file that is due.
   */
  void step() throws IOException, ExecutionException, InterruptedException {
    Job last = job;
    if (last != null && !last.written().isDone()) {
      return;
    }
    job = null;
    try {
      if (last != null) {
        finish(last);
      }
    } finally {
      if (last != null || !hasBegun) {
        Files.deleteIfExists(draft); // At first it may be an earlier process's.
      }
    }
    hasBegun = true;
    for (Volume volume : catalogue.closed().reversed()) {
      if (isDue(volume)) {
        Path source = volume.path();
        Files.deleteIfExists(draft);
        Files.createFile(draft, RotatingFile.PERMISSIONS);
        job = new Job(volume, source, thread.submit(() -> writeDraft(source)));
        return;
      }
    }
  }

  /** Writes the records of an archive of lines, by column. */
  static void pack(Path source, OutputStream out, Sifter.Masking masking) throws IOException {
    try (var lines = Archive.open(source);
        var zstd = new ZstdDecompressCtx();
        var columns = new ColumnWriter(Archive.extentOf(source), masking);
        var archive = new Archive.Writer(out)) {
      var text = new byte[2 * Page.BYTES];
      Extent extent = Extent.EMPTY;
      for (Page page : lines.all()) {
        byte[] frame = Pages.readAt(lines.file(), page.offset(), page.length());
        try {
          columns.add(text, zstd.decompress(text, frame));
        } catch (ZstdException largeOrDamaged) {
          byte[] large = lines.read(page);
          columns.add(large, large.length);
        }
        extent = extent.plus(page.extent());
        if (columns.isFull()) {
          archive.addPage(columns, extent);
          extent = Extent.EMPTY;
        }
      }
      if (!columns.isEmpty()) {
        archive.addPage(columns, extent);
      }
      archive.finish(true);
    }
  }

  private boolean isDue(Volume volume) throws IOException {
    return volume.isIndexed()
        && volume.encoding() == Encoding.FRAMES
        && !volume.isMixed()
        && volume.extent().ranges().count() >= LEAST_RECORDS
        && !unusual.contains(volume.path())
        && volume.indexedFor().compareTo(LEAST_AGE) >= 0
        && volume.isAtRest();
  }

  private boolean writeDraft(Path source) throws IOException {
    DurableFile.writeDraft(draft, out -> pack(source, out, masking.get()));
    return true;
  }

  /** A crash may leave both files. Their records are then found once, like any two copies. */
  private void finish(Job done) throws IOException, ExecutionException, InterruptedException {
    Volume volume = done.volume();
    if (!volume.equals(catalogue.named(done.source().getFileName().toString()))
        || volume.hasChanged()) {
      return;
    }
    try {
      done.written().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ColumnWriter.UnusualLineException) {
        unusual.add(done.source());
        return;
      }
      if (e.getCause() instanceof DamagedException damage) {
        catalogue.unreadable(volume, damage);
      }
      throw e;
    }
    Path packed = Encoding.COLUMNS.nameFor(done.source());
    if (volume.isSegment() || (Files.exists(packed) && Files.mismatch(packed, draft) >= 0)) {
      packed = Encoding.COLUMNS.nameFor(catalogue.nextName());
    }
    DurableFile.rename(draft, packed);
    catalogue.replace(volume, packed);
  }
}
