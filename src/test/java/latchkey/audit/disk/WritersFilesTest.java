package latchkey.audit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import latchkey.audit.Ranges;
import latchkey.audit.Writers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that starts without records that it had no longer claims to have heard their server. */
class WritersFilesTest {
  private static final Ranges OF_A = Ranges.of("a", "run", 1, 10);
  private static final Ranges BOTH = OF_A.plus(Ranges.of("b", "run", 1, 20));

  @TempDir Path folder;

  @BeforeEach
  void hearTwoServers() throws IOException {
    var writers = new Writers();
    writers.heard().addAll(Set.of("a", "b"));
    writers.recall(Ranges.of("a", "run", 9, 10).plus(Ranges.of("b", "run", 19, 20)), BOTH);
    new WritersFiles(folder, writers).save();
  }

  @Test
  void aMissingRecordCountsAgainstItsOwnServerThroughLaterStarts() throws IOException {
    assertThat(heardAtAStartWith(BOTH)).containsOnly("a", "b");
    assertThat(heardAtAStartWith(OF_A)).containsOnly("a");
    assertThat(heardAtAStartWith(OF_A)).containsOnly("a");
  }

  @Test
  void aSegmentThatWasLostBeforeItsRecordsWereNotedCountsAgainstAll() throws IOException {
    Path segment = Files.createFile(folder.resolve("audit-b-run-1.jsonl.zst"));
    Files.createFile(WritersFiles.markOf(segment));
    assertThat(heardAtAStartWith(BOTH)).containsOnly("a", "b");

    Files.move(segment, WritersFiles.markOf(segment));
    assertThat(heardAtAStartWith(BOTH)).isEmpty();
  }

  @Test
  void soDoesTheLossOfTheNotes() throws IOException {
    Files.writeString(folder.resolve(".newest"), "");

    assertThat(heardAtAStartWith(BOTH)).isEmpty();
  }

  private Set<String> heardAtAStartWith(Ranges held) throws IOException {
    var writers = new Writers();
    var files = new WritersFiles(folder, writers);
    files.load(held);
    files.save();
    return writers.heard();
  }
}
