package latchkey.audit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import latchkey.audit.Extent;
import latchkey.audit.Page;
import latchkey.audit.Piece;
import latchkey.audit.Ranges;
import org.junit.jupiter.api.Test;

/** A member asks what it holds for each plain batch, beside hundreds of servers' segments. */
class CatalogueTest {
  private static final Ranges RECORDS = Ranges.of("server-1", "run", 1, 10);

  private final Catalogue catalogue = new Catalogue(Path.of("unused"));

  @Test
  void itFindsRecordsInTheirServersSegmentsAndInCopiesOfWholeFiles() {
    grow("audit-server-1-run-000000000001.jsonl.zst", Ranges.of("server-1", "run", 1, 5));
    assertThat(catalogue.holds(RECORDS)).isFalse();

    grow("audit-file-abc.jsonl.zst", Ranges.of("server-1", "run", 5, 10));
    assertThat(catalogue.holds(RECORDS)).isTrue();
  }

  /** No real segment holds another server's records, so finding them would show a wasted look. */
  @Test
  void itDoesNotLookIntoOtherServersSegments() {
    grow("audit-server-10-run-000000000001.jsonl.zst", RECORDS);

    assertThat(catalogue.holds(RECORDS)).isFalse();
  }

  @Test
  void theOldestRecordsAreReadFirstWhateverTheirFileIsCalled() {
    grow("audit-file-abc.jsonl.zst", Ranges.of("server-1", "run", 5, 10), 2);
    grow("audit-server-1-run-000000000001.jsonl.zst", Ranges.of("server-1", "run", 3, 5), 1);
    grow("audit-server-1-run-000000000002.jsonl.zst", Ranges.of("server-1", "run", 1, 3), 0);

    assertThat(catalogue.holding(RECORDS).orElseThrow().extent().oldestMs()).isZero();
  }

  private void grow(String name, Ranges records) {
    grow(name, records, 0);
  }

  private void grow(String name, Ranges records, long timeMs) {
    Volume segment = Volume.growing(catalogue.folder().resolve(name));
    catalogue.startGrowing(segment);
    var page = new Page(0, 1, new Extent(records, timeMs, timeMs));
    segment.grew(new Piece(name, 0, new byte[1], List.of(page), Piece.Ending.BATCH));
  }
}
