package latchkey.audit.disk;

import latchkey.audit.Extent;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import latchkey.audit.Batch;
import latchkey.audit.Page;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.audit.columns.ColumnPage;
import latchkey.audit.columns.Selection;

/** Reads a folder's records by their numbers, for exporters and repairs. For one thread. */
final class Reading {
  private static final int BATCH_BYTES = 1 << 20;

  /** One for each exporter, and one for a repair. */
  private static final int PAGES_KEPT = 3;

  private record Address(Path file, Page page) {}

  private final Catalogue catalogue;

  /** A page by column makes dozens of batches, and is decompressed once for them all. */
  private final LinkedHashMap<Address, SoftReference<ColumnPage>> recent = new LinkedHashMap<>();

  Reading(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** About a megabyte of the first of these that one file has. */
  Batch first(Ranges wanted) throws IOException {
    Volume volume = catalogue.holding(wanted).orElse(null);
    if (volume == null) {
      recent.clear();
      return Batch.EMPTY;
    }
    try (Pages pages = volume.open()) {
      List<Page> having =
          pages.all().stream().filter(it -> it.extent().ranges().overlaps(wanted)).toList();
      return pages.encoding() == Encoding.COLUMNS && !having.isEmpty()
          ? fromColumns(pages, new Address(volume.path(), having.getFirst()), wanted)
          : fromLines(pages, having, wanted);
    } catch (IOException e) {
      catalogue.unreadable(volume, e);
      throw e;
    }
  }

  private static Batch fromLines(Pages pages, List<Page> having, Ranges wanted) throws IOException {
    var records = new ArrayList<Stored>();
    long bytes = 0;
    for (int next = 0; next < having.size() && bytes < BATCH_BYTES; next++) {
      String lines = new String(pages.read(having.get(next)), ISO_8859_1);
      Stored.parseAll(lines).stream().filter(wanted::contains).forEach(records::add);
      bytes += lines.length();
    }
    return Batch.of(records);
  }

  private Batch fromColumns(Pages pages, Address address, Ranges wanted) throws IOException {
    SoftReference<ColumnPage> kept = recent.remove(address);
    ColumnPage columns = kept == null ? null : kept.get();
    Page page = address.page();
    if (columns == null) {
      columns = ColumnPage.of(Pages.readAt(pages.file(), page.offset(), page.length()));
    }
    Selection rows = columns.everyRow();
    rows.keepOnly(wanted);
    var lines = new String(rows.firstLines(BATCH_BYTES), ISO_8859_1);
    var batch = new Batch(Extent.of(Stored.parseAll(lines)), lines);
    if (!batch.ranges().containsAll(wanted.within(page.extent().ranges()))) {
      recent.put(address, new SoftReference<>(columns));
    }
    if (recent.size() > PAGES_KEPT) {
      recent.pollFirstEntry();
    }
    return batch;
  }
}
