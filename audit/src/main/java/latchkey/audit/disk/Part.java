package latchkey.audit.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import latchkey.audit.Page;
import latchkey.audit.Search;
import latchkey.audit.columns.ColumnPage;
import org.jspecify.annotations.Nullable;

/**
 * What a search reads in one go: a page of lines, or one block of a page by column.
 *
 * @param columns null for a page of lines
 */
record Part(
    Volume volume,
    Pages file,
    Page page,
    @Nullable ColumnPage columns,
    int block,
    long oldestMs,
    long newestMs) {

  /** Those of an open file that may have results. */
  static List<Part> allIn(Volume volume, Pages file, Search search) throws IOException {
    var parts = new ArrayList<Part>();
    for (Page page : file.with(search.keys())) {
      long oldestMs = page.extent().oldestMs();
      long newestMs = page.extent().newestMs();
      if (file.encoding() != Encoding.COLUMNS) {
        parts.add(new Part(volume, file, page, null, 0, oldestMs, newestMs));
      } else if (search.spans(oldestMs, newestMs)) {
        ColumnPage columns = file.columns(page);
        int wanted = file.blocksWith(search.keys(), page);
        for (int it = 0; it < ColumnPage.BLOCKS; it++) {
          if ((wanted >>> it & 1) != 0 && columns.has(it)) {
            parts.add(
                new Part(
                    volume, file, page, columns, it, columns.oldestMs(it), columns.newestMs(it)));
          }
        }
      }
    }
    parts.removeIf(it -> !search.spans(it.oldestMs(), it.newestMs()));
    return parts;
  }
}
