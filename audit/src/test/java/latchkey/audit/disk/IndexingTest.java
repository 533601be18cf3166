package latchkey.audit.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Key;
import latchkey.audit.Packer;
import latchkey.audit.Page;
import latchkey.audit.Ranges;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.VariedRecords;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index across files never hides a file that has a key, and spares a search the others. */
class IndexingTest {
  private static final int DEVICES = 200;
  private static final Key NOBODY = new Key(Key.Kind.USER, "nobody");

  @TempDir Path dir;
  private final SplittableRandom random = new SplittableRandom(1);

  /** The first number of each file that has the key. */
  private final Map<Key, Set<Long>> truth = new HashMap<>();

  private int files;
  private Catalogue catalogue;
  private Indexing indexing;

  @BeforeAll
  static void load() throws IOException {
    Zstandard.load();
  }

  @Test
  void indexesMergeAndOutlastARestart() throws IOException {
    write(16 * 17 + 3);
    start();
    assertThat(indexes()).hasSize(2);
    assertThatOnlyFilesWithAKeyAreOpened(3);

    List<Path> before = indexes();
    start();
    assertThat(indexes()).isEqualTo(before);
    assertThatOnlyFilesWithAKeyAreOpened(3);
  }

  @Test
  void aFileStaysInItsIndexWhenItIsPacked() throws IOException {
    write(16);
    start();
    List<Path> before = indexes();
    try (var out = Files.newOutputStream(Encoding.COLUMNS.nameFor(fileOf(0)))) {
      Packing.pack(fileOf(0), out, Sifter.Masking.UNKNOWN);
    }
    Files.delete(fileOf(0));
    start();
    assertThat(indexes()).isEqualTo(before);
    assertThatOnlyFilesWithAKeyAreOpened(0);

    Files.delete(before.getFirst());
    start();
    assertThatOnlyFilesWithAKeyAreOpened(0);
  }

  @Test
  void anotherFileUnderAKnownNameIsOpened() throws IOException {
    write(17);
    start();
    Files.move(fileOf(16), fileOf(0), REPLACE_EXISTING);
    truth.values().forEach(it -> it.remove(0L));
    start();
    assertThatOnlyFilesWithAKeyAreOpened(1);
  }

  @Test
  void anIndexGoesWithItsFiles() throws IOException {
    write(32);
    start();
    for (int number = 0; number < 26; number++) {
      Files.delete(fileOf(number));
    }
    truth.values().forEach(it -> it.removeIf(first -> first < 26 * 100));
    settle();
    assertThat(indexes()).hasSize(1);
    assertThat(FileIndex.load(indexes().getFirst()).archives()).hasSize(6);
    assertThatOnlyFilesWithAKeyAreOpened(0);
  }

  @Test
  void noChangedByteHidesAFileAndABadIndexIsMadeAgain() throws IOException {
    write(16);
    start();
    Path index = indexes().getFirst();
    byte[] sound = Files.readAllBytes(index);
    for (int round = 0; round < 40; round++) {
      byte[] changed = sound.clone();
      changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(index, changed);
      truth.forEach((key, having) -> assertThat(opened(key)).containsAll(having));
    }
    Files.write(index, new byte[3]);
    assertThat(opened(NOBODY)).hasSize(16);
    settle();
    assertThat(indexes()).hasSize(1).doesNotContain(index);
    assertThatOnlyFilesWithAKeyAreOpened(0);
  }

  @Test
  void growingSegmentsLearnTheirKeysOnceTheyHoldManyRecords() throws Exception {
    start();
    var room = new Room(dir, _ -> new Space(900, 1000), System::nanoTime);
    var inflow = new Inflow(catalogue, room, new Journal(dir), ForkJoinPool.commonPool());
    String name = "audit-west-1-run-1.jsonl.zst";
    Packer packer = new StreamPacker(name, 1 << 30, Runnable::run, _ -> {});
    var wanted = List.of(new Key(Key.Kind.DEVICE, "r1"));
    for (int page = 0; page < 4; page++) {
      var event = new VariedRecords.Event(VariedRecords.START_MS, "account", "device", "r" + page);
      long first = page * Indexing.MOST_UNLEARNT / 3;
      // Each page claims a third of so many records.
      Ranges claimed = Ranges.of("west-1", "run", first, first + Indexing.MOST_UNLEARNT / 3);
      var extent = new Extent(claimed, event.timeMs(), event.timeMs());
      inflow
          .append(packer.add(new Batch(extent, event.line("west-1", "run", first) + '\n')), false)
          .join();
      inflow.append(packer.endPage().orElseThrow(), false).join();
      indexing.learnKeys();
      try (Pages file = catalogue.named(name).open()) {
        List<Page> all = file.all();
        assertThat(file.with(wanted)).isEqualTo(page < 3 ? all : List.of(all.get(1), all.get(3)));
      }
    }
    inflow.closeAll();
  }

  private void assertThatOnlyFilesWithAKeyAreOpened(int unindexed) {
    assertThat(opened(NOBODY)).hasSize(unindexed);
    truth.forEach(
        (key, having) ->
            assertThat(opened(key))
                .containsAll(having)
                .hasSizeLessThanOrEqualTo(having.size() + unindexed));
  }

  private Set<Long> opened(Key key) {
    return catalogue.closed().stream()
        .filter(FileIndex.mayHave(List.of(key)))
        .map(it -> it.extent().ranges().list().getFirst().first())
        .collect(Collectors.toSet());
  }

  private void start() throws IOException {
    catalogue = new Catalogue(dir);
    indexing = new Indexing(catalogue, ForkJoinPool.commonPool());
    settle();
  }

  private void settle() throws IOException {
    catalogue.refresh();
    boolean isDone;
    do {
      isDone = indexing.takeTurn();
    } while (!isDone);
  }

  private List<Path> indexes() throws IOException {
    try (var all = Files.list(dir)) {
      return all.filter(it -> it.getFileName().toString().startsWith(Indexing.PREFIX))
          .sorted()
          .toList();
    }
  }

  private void write(int count) throws IOException {
    for (; files < count; files++) {
      long first = files * 100L;
      var records = new ArrayList<Stored>();
      for (long seq = first; seq < first + 5; seq++) {
        var event =
            new VariedRecords.Event(
                VariedRecords.START_MS + seq, "account", "device", "r" + random.nextInt(DEVICES));
        records.add(Stored.parse(event.line("west-1", "run", seq)));
        records.getLast().keys(key -> truth.computeIfAbsent(key, _ -> new TreeSet<>()).add(first));
      }
      try (var out = Files.newOutputStream(fileOf(files));
          var writer = new Archive.Writer(out)) {
        writer.addPage(Batch.of(records).lines());
        writer.finish(true);
      }
    }
  }

  private Path fileOf(int number) {
    return dir.resolve(String.format(Locale.ROOT, "audit-%09d.jsonl.zst", number + 1));
  }
}
