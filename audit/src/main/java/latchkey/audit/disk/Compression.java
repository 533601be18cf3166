package latchkey.audit.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;

/** Replaces closed files with indexed archives. It never replaces another archive. */
final class Compression {
  private static final String DRAFT = "compressing.draft";
  private static final int MOST_READY = 2;

  private final Catalogue catalogue;

  /** Segments that may be the archives of files which have just been closed. */
  private final Deque<StreamPacker.Packed> ready = new ArrayDeque<>();

  Compression(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** For any thread. */
  synchronized void offer(StreamPacker.Packed segment) {
    ready.add(segment);
    if (ready.size() > MOST_READY) {
      ready.remove();
    }
  }

  /** After a crash, the file, its archive or both may be left. */
  void compress(Volume volume, boolean markSorted) throws IOException {
    Path source = volume.path();
    Path draft = catalogue.folder().resolve(DRAFT);
    Files.deleteIfExists(draft);
    Files.createFile(draft, RotatingFile.PERMISSIONS);
    try {
      long ns = System.nanoTime();
      DurableFile.writeDraft(draft, out -> write(volume, out, markSorted));
      latchkey.audit.Hops.note("!archive", ns);
      if (!volume.isAtRest()) {
        return;
      }
      Path archive = Volume.archiveOf(source);
      if (volume.isCompressed() || (Files.exists(archive) && Files.mismatch(archive, draft) >= 0)) {
        archive = Volume.archiveOf(catalogue.nextName());
      }
      DurableFile.rename(draft, archive);
      catalogue.replace(volume, archive);
    } catch (DamagedException e) {
      catalogue.unreadable(volume, e);
      throw e;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private void write(Volume volume, OutputStream out, boolean markSorted) throws IOException {
    StreamPacker.Packed segment = take(volume.extent(), Files.size(volume.path()));
    if (segment == null) {
      volume.compressTo(out, markSorted);
      return;
    }
    for (byte[] part : segment.parts().join()) {
      out.write(part);
    }
  }

  private synchronized StreamPacker.@Nullable Packed take(Extent extent, long bytes) {
    for (StreamPacker.Packed segment : ready) {
      if (segment.plainBytes() == bytes && segment.extent().equals(extent)) {
        ready.remove(segment);
        return segment;
      }
    }
    return null;
  }
}
