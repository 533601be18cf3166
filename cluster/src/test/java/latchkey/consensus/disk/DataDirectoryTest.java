package latchkey.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import latchkey.consensus.Position;
import latchkey.consensus.floor.Standing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final String FIRST_SEGMENT = "00000000000000000001.log";
  private static final int SEGMENT_HEADER_BYTES = 20;
  private static final int ENTRY_BYTES = entry(1, 1).size();

  @TempDir Path directory;

  @BeforeEach
  void format() throws IOException {
    DataDirectory.format(directory, "test", "a");
  }

  @Test
  void theLogMatchesAListThroughAppendsCutsAndRestarts() throws IOException {
    var random = new Random(7);
    var expected = new ArrayList<Position>();
    long term = 1;
    for (int run = 0; run < 20; run++) {
      try (var data = open()) {
        for (int step = 0; step < 10; step++) {
          if (random.nextInt(4) == 0) {
            int kept = Math.max(0, expected.size() - random.nextInt(25));
            data.truncateAfter(kept);
            expected.subList(kept, expected.size()).clear();
            term++;
          } else {
            var batch = entries(term, expected.size() + 1, 1 + random.nextInt(12));
            data.log().append(batch);
            batch.forEach(entry -> expected.add(entry.position()));
          }
          assertThat(data.position())
              .isEqualTo(expected.isEmpty() ? Position.START : expected.getLast());
        }
        for (Position at : expected) {
          assertThat(data.log().read(at.index()))
              .usingRecursiveComparison()
              .isEqualTo(entry(at.term(), at.index()));
        }
        assertThat(data.log().read(expected.size() + 1)).isNull();
      }
    }
  }

  /** A crash may keep any part of the last write, even the entries after a hole. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void aTornWriteIsCutOffForGood(int tornIndex) throws IOException {
    try (var data = open()) {
      data.log().append(entries(1, 1, 2));
      data.log().append(entries(1, 3, 3));
    }
    spoil(FIRST_SEGMENT, offsetOf(tornIndex) + 40);

    try (var data = open()) {
      assertThat(data.position()).isEqualTo(new Position(1, tornIndex - 1));
      data.log().append(entries(2, tornIndex, 1));
    }
    try (var data = open()) {
      assertThat(data.position()).isEqualTo(new Position(2, tornIndex));
    }
  }

  @Test
  void anyAlteredByteBeforeTheLastWriteIsReportedAndLeftInPlace() throws IOException {
    try (var data = open()) {
      data.log().append(entries(1, 1, 1));
      data.log().append(entries(1, 2, 1));
    }
    for (int offset = 0; offset < offsetOf(2); offset++) {
      spoil(FIRST_SEGMENT, offset);
      assertThatThrownBy(this::open).as("byte %d", offset).hasMessageContaining(FIRST_SEGMENT);
      spoil(FIRST_SEGMENT, offset);
    }
    try (var data = open()) {
      assertThat(data.position()).isEqualTo(new Position(1, 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST_SEGMENT, "standing", "snapshot"})
  void aDamagedFileIsNamedWithWhatToDo(String name) throws IOException {
    try (var data = open()) {
      data.log().append(entries(1, 1, 20));
      data.log().append(entries(1, 21, 1));
      snapshot(data, new Position(1, 10));
    }
    spoil(name, 25);

    assertThatThrownBy(this::open)
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContainingAll(directory.resolve(name).toString(), "aside");
  }

  @Test
  void aCompactedLogWithoutItsSnapshotIsDamage() throws IOException {
    try (var data = open()) {
      data.log().append(entries(1, 1, 20));
      snapshot(data, new Position(1, 20));
      data.log().releaseBefore(21);
      data.log().append(entries(1, 21, 1));
      assertThat(data.log().firstIndex()).isEqualTo(21);
    }
    Files.delete(directory.resolve("snapshot"));

    assertThatThrownBy(this::open).hasMessageContaining("snapshot is damaged");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void aLogThatALeadersSnapshotReplacedIsDroppedAfterACrash(int index) throws IOException {
    try (var data = open()) {
      data.log().append(entries(1, 1, 5));
      snapshot(data, new Position(2, index));
    }
    try (var data = open();
        var snapshot = data.snapshots().open()) {
      assertThat(data.position()).isEqualTo(new Position(2, index));
      assertThat(data.log().firstIndex()).isEqualTo(index + 1);
      assertThat(snapshot.state()).hasContent("state");
    }
  }

  @Test
  void theTermAndVoteAreKept() throws IOException {
    try (var data = open()) {
      data.update(standing -> standing.withVote(7, "b"));
    }
    try (var data = open()) {
      assertThat(data.standing()).isEqualTo(new Standing(7, "b", Position.START, true));
    }
  }

  @Test
  void anEmptyDirectoryStaysKnownAsOneThatLostItsData() throws IOException {
    for (int run = 0; run < 2; run++) {
      try (var data = DataDirectory.open(directory.resolve("new"), "test", "a", 1000)) {
        assertThat(data.standing().whole()).isFalse();
      }
    }
  }

  @Test
  void anotherMembersDirectoryIsNeitherOpenedNorFormatted() {
    assertThatThrownBy(() -> DataDirectory.open(directory, "test", "b", 1000))
        .hasMessageContaining("belongs to a of cluster test");
    assertThatThrownBy(() -> DataDirectory.format(directory, "test", "b"))
        .hasMessageContaining("already holds");
  }

  @Test
  void aLaterFormatIsRefusedByItsVersion() throws IOException {
    new FileFormat("LKST", 2).writeDraft(directory.resolve("standing"), _ -> {});
    assertThatThrownBy(this::open).hasMessageContaining("format version 2");
  }

  private DataDirectory open() throws IOException {
    return DataDirectory.open(directory, "test", "a", 1000);
  }

  private void spoil(String name, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(name));
    bytes[offset] ^= 0x10;
    Files.write(directory.resolve(name), bytes);
  }

  private static void snapshot(DataDirectory data, Position at) throws IOException {
    Path draft = data.snapshots().newDraft();
    data.snapshots().write(draft, at, out -> out.write("state".getBytes(UTF_8)));
    data.snapshots().publish(draft);
  }

  private static int offsetOf(int index) {
    return SEGMENT_HEADER_BYTES + (index - 1) * ENTRY_BYTES;
  }

  private static List<Entry> entries(long term, long first, int count) {
    return LongStream.range(first, first + count).mapToObj(index -> entry(term, index)).toList();
  }

  private static Entry entry(long term, long index) {
    byte[] data = new byte[50];
    Arrays.fill(data, (byte) (term + index));
    return new Entry(new Position(term, index), index % 5 == 0, data);
  }
}
