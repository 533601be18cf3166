package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import latchkey.audit.Census;
import latchkey.audit.Counted;
import latchkey.audit.Counter;
import latchkey.audit.Extent;
import latchkey.audit.Page;
import latchkey.audit.Place;
import latchkey.audit.Ranges;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.columns.Selection;

/** One folder's part in a {@link Census}. For any thread. */
record Counting(Catalogue catalogue, Census census) {
  /** One answer goes through about so many records. */
  private static final int RECORDS_AT_ONCE = 50_000;

  /** What each file of the period holds. */
  List<Ranges> files() {
    return catalogue.all().stream()
        .map(Volume::extent)
        .filter(this::spans)
        .map(Extent::ranges)
        .toList();
  }

  /** Counts the first of these that one file has. */
  Counted count(Ranges wanted, Sifter.Masking masking) throws IOException {
    var counter = new Counter(census, masking);
    Volume volume = catalogue.holding(wanted).orElse(null);
    if (volume == null) {
      return counter.end(Ranges.NONE);
    }
    try (Pages pages = volume.open()) {
      var done = new ArrayList<Ranges>();
      long records = 0;
      Ranges left = wanted;
      for (Page page : pages.all()) {
        Ranges here = left.within(page.extent().ranges());
        if (!here.isEmpty() && records < RECORDS_AT_ONCE) {
          records += spans(page.extent()) ? count(pages, page, here, counter) : 0;
          done.add(here);
          left = left.minus(here);
        }
      }
      return counter.end(Ranges.union(done));
    } catch (IOException e) {
      catalogue.unreadable(volume, e);
      throw e;
    }
  }

  /**
   * Repairs can leave a record twice in one page, so only a page without repeats is taken whole.
   */
  private long count(Pages pages, Page page, Ranges wanted, Counter counter) throws IOException {
    if (pages.encoding() == Encoding.COLUMNS) {
      Selection rows = pages.columns(page).everyRow();
      if (rows.count() == page.extent().ranges().count()) {
        rows.keepOnly(wanted);
        rows.countIn(counter);
        return page.extent().ranges().count();
      }
    }
    var seen = new HashSet<Place>();
    for (Stored record : Stored.parseAll(new String(pages.read(page), ISO_8859_1))) {
      if (wanted.contains(record) && seen.add(record.place())) {
        counter.add(record);
      }
    }
    return page.extent().ranges().count();
  }

  private boolean spans(Extent extent) {
    return census.asSearch().spans(extent.oldestMs(), extent.newestMs());
  }
}
