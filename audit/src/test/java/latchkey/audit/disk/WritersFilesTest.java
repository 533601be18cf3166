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
  @TempDir Path memory;

  @BeforeEach
  void hearTwoServers() throws IOException {
    var writers = new Writers();
    writers.heard().addAll(Set.of("a", "b"));
    writers.recall(Ranges.of("a", "run", 9, 10).plus(Ranges.of("b", "run", 19, 20)), BOTH);
    new WritersFiles(folder, memory, writers).save();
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
  void aServerWithOldFilesIsKnownAtTheNextStart() throws IOException {
    var before = new Writers();
    before.withOldFiles().add("c");
    new WritersFiles(folder, memory, before).saveWhoHasOldFiles();

    var after = new Writers();
    new WritersFiles(folder, memory, after).load(BOTH);

    assertThat(after.withOldFiles()).containsOnly("c");
  }

  @Test
  void soDoesARecordThatCameAfterTheLastSave() throws IOException {
    Ranges later = Ranges.of("b", "run", 20, 23);
    var killed = new WritersFiles(folder, memory, new Writers());
    killed.note(Ranges.of("b", "run", 21, 22));
    assertThat(heardAtAStartWith(BOTH.plus(later))).containsOnly("a", "b");

    killed.note(Ranges.of("b", "run", 23, 24));
    assertThat(heardAtAStartWith(BOTH.plus(later))).containsOnly("a");
    assertThat(folder).isDirectoryNotContaining("glob:**/.taken-*");
  }

  @Test
  void aNoteIsNoSignOfALossIfItIsTornOrOfThisProcess() throws IOException {
    String whole = Checksummed.text(Ranges.of("b", "run", 190, 191));
    for (int cut = 0; cut < whole.length(); cut++) {
      Files.writeString(folder.resolve(".taken-x0"), whole.substring(0, cut));
      Files.writeString(folder.resolve(".taken-x1"), "\0".repeat(cut) + whole.substring(cut + 1));
      var writers = new Writers();
      var files = new WritersFiles(folder, memory, writers);
      files.note(Ranges.of("a", "run", 50, 51));
      files.load(BOTH);
      assertThat(writers.heard()).as("at %d", cut).containsOnly("a", "b");
      files.save();
    }
  }

  @Test
  void soDoesTheLossOfTheNotes() throws IOException {
    Files.writeString(folder.resolve(".newest"), "");

    assertThat(heardAtAStartWith(BOTH)).isEmpty();
  }

  @Test
  void notesInMemoryShowADiskThatWentBackWithItsOwn() throws IOException {
    byte[] before = Files.readAllBytes(folder.resolve(".newest"));
    var writers = new Writers();
    var files = new WritersFiles(folder, memory, writers);
    writers.recall(Ranges.of("b", "run", 22, 23), Ranges.of("b", "run", 1, 23));
    files.load(BOTH);
    files.noteInMemory();
    files.save();
    files.save();
    Files.write(folder.resolve(".newest"), before);

    assertThat(heardAtAStartWith(BOTH)).containsOnly("a");
  }

  @Test
  void aRebootCountsAgainstTheServersThatWereWritingAndARestartDoesNot(@TempDir Path emptied)
      throws IOException {
    var writers = new Writers();
    var files = new WritersFiles(folder, memory, writers);
    files.load(BOTH);
    writers.unfinished().add("b");
    files.noteInMemory();
    files.save();
    assertThat(heardAtAStartWith(BOTH)).containsOnly("a", "b");
    assertThat(heardAtAStartWith(BOTH)).containsOnly("a", "b");

    memory = emptied;
    assertThat(heardAtAStartWith(BOTH)).containsOnly("a");
  }

  private Set<String> heardAtAStartWith(Ranges held) throws IOException {
    var writers = new Writers();
    var files = new WritersFiles(folder, memory, writers);
    files.load(held);
    files.save();
    return writers.heard();
  }
}
