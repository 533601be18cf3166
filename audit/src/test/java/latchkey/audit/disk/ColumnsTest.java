package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.DamagedException;
import latchkey.audit.Extent;
import latchkey.audit.Found;
import latchkey.audit.Key;
import latchkey.audit.Parcel;
import latchkey.audit.Piece;
import latchkey.audit.Place;
import latchkey.audit.Ranges;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.Tail;
import latchkey.audit.VariedRecords;
import latchkey.audit.columns.ColumnWriter;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file by column gives the same lines, and the same answers, as the file that it replaces. */
class ColumnsTest {
  private static final String LINES = "audit-000000001.jsonl.zst";
  private static final String COLUMNS = "audit-000000001.columns";
  private static final String USUAL =
      "{\"v\":1,\"time\":\"2027-01-01T00:00:00.000Z\",\"server\":\"s\",\"event\":\"edit\",\"run\":\"r\",\"seq\":\"1\"}";

  private static final Retention PACKS =
      new Retention() {
        @Override
        public boolean packs() {
          return true;
        }
      };

  @TempDir static Path samples;
  private static final List<Stored> RECORDS = new ArrayList<>();
  @TempDir Path dir;

  /** It would mask more of each command that has this word. */
  private record Hides(String word, int edition) implements Sifter.Masking {
    @Override
    public boolean mayChange(byte[] command, int from, int to) {
      return new String(command, from, to - from, ISO_8859_1).contains(word);
    }
  }

  @BeforeAll
  static void write() throws IOException {
    Zstandard.load();
    var random = new SplittableRandom(1);
    String[] names = {
      "user", "devices", "principal", "subject", "command", "outcomes", "port", "x"
    };
    String[] values = {
      "Job-1", "job-1+x", "a\"b", "a\\\\", ",\"user\":\"job-2", "device:r1", "r1 r2"
    };
    for (String server : List.of("west-1", "west-2")) {
      var varied = new VariedRecords(server.hashCode(), 300, VariedRecords.START_MS);
      for (int seq = 1; seq < 40_000; seq += random.nextInt(50) == 0 ? 2 : 1) {
        var event = varied.next();
        if (random.nextInt(20) == 0) {
          int first = random.nextInt(names.length);
          String[] fields = new String[2 * random.nextInt(5)];
          Arrays.setAll(
              fields,
              i -> i % 2 == 0 ? names[(first + i / 2) % names.length] : values[random.nextInt(7)]);
          event = new VariedRecords.Event(event.timeMs() - random.nextInt(3000), "edit", fields);
        }
        RECORDS.add(Stored.parse(event.line(server, "run" + seq / 30_000, seq)));
      }
    }
    archive(samples.resolve(LINES), Batch.of(RECORDS).lines());
    pack(samples.resolve(LINES), samples.resolve(COLUMNS));
  }

  @Test
  void itPrintsTheSameBytesFromFarFewer() throws IOException {
    assertThat(printed(samples.resolve(COLUMNS))).isEqualTo(Batch.of(RECORDS).lines());
    assertThat(Files.size(samples.resolve(COLUMNS))).isLessThan(20L * RECORDS.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSearchFindsWhatAScanOfTheLinesWould(int edition) throws Exception {
    var masking = new Hides(edition == 1 ? "tftp" : "isis", edition);
    var random = new SplittableRandom(edition);
    try (Shelf shelf = shelfWith(COLUMNS, dir)) {
      shelf.siftWith(masking);
      for (int round = 0; round < 40; round++) {
        Stored like = RECORDS.get(random.nextInt(RECORDS.size()));
        var keys = new ArrayList<Key>();
        like.keys(keys::add);
        keys.removeIf(_ -> random.nextInt(3) > 0);
        if (round < 3) {
          keys = new ArrayList<>(List.of(new Key(Key.Kind.USER, "job-" + (round + 1))));
        }
        var search =
            new Search(
                keys,
                random.nextBoolean() ? like.place() : Place.before(0),
                random.nextBoolean() ? like.timeMs() + 500 : Long.MAX_VALUE,
                random.nextInt(1000, 5000),
                List.of("", "", "SHUTDOWN", "10\\.7\\.\\d+", "nothing").get(random.nextInt(5)),
                List.of("", "", "", "rule", "ok", Sifter.NOT_OK).get(random.nextInt(6)));
        var sifter = new Sifter(search, masking);
        List<String> expected =
            RECORDS.stream()
                .filter(it -> search.matches(it) && passes(sifter, it.json()))
                .sorted(Comparator.comparing(Stored::place))
                .map(Stored::json)
                .toList();
        assertThat(everyPage(shelf, search)).as("%s", search).isEqualTo(expected);
      }
    }
  }

  @Test
  void anExporterGetsEachWantedRecordOnceInSmallBatches() throws Exception {
    Ranges wanted = Extent.of(RECORDS.subList(20_000, 50_000)).ranges();
    var read = new ArrayList<Stored>();
    try (Shelf shelf = shelfWith(COLUMNS, dir)) {
      while (!wanted.isEmpty()) { Batch batch = shelf.read(wanted).get();
        assertThat(batch.lines().length()).isBetween(1, 1_100_000);
        read.addAll(batch.records());
        wanted = wanted.minus(batch.ranges());
      }
    }
    assertThat(read).isEqualTo(RECORDS.subList(20_000, 50_000));
  }

  @Test
  void aShelfPacksALargeFileAndCopiesItAsItIs(@TempDir Path other) throws Exception {
    Ranges all = Extent.of(RECORDS).ranges();
    try (Shelf from = shelfWith(LINES, dir);
        Shelf to = shelfWith(null, other)) {
      String earlierName = from.parcel(all, all).get().orElseThrow().segment();
      await(() -> Files.notExists(dir.resolve(LINES)));
      assertThat(from.after(new Tail(earlierName, 100)).get()).isEmpty();

      Parcel parcel = from.parcel(all, all).get().orElseThrow();
      Piece piece = from.after(new Tail(parcel.segment(), 0)).get().orElseThrow();
      to.append(piece, false).get();
      assertThat(other.resolve(parcel.segment())).hasSameBinaryContentAs(dir.resolve(COLUMNS));
      assertThat(to.stock().get().held()).isEqualTo(all);
    }
  }

  @Test
  void aCopyThatACrashCutShortKeepsItsWholePages() throws Exception {
    byte[] whole = Files.readAllBytes(samples.resolve(COLUMNS));
    Files.write(dir.resolve("audit-file-0.columns"), Arrays.copyOf(whole, whole.length * 3 / 5));
    try (Shelf shelf = shelfWith(null, dir)) {
      Ranges held = shelf.stock().get().held();
      assertThat(held.count()).isBetween(10_000L, RECORDS.size() * 3L / 5);
      assertThat(everyPage(shelf, new Search(List.of(), Place.before(0), Long.MAX_VALUE, 10_000)))
          .hasSize((int) held.count());
    }
  }

  @Test
  void noChangedByteGivesAWrongLine() throws IOException {
    String lines = Batch.of(RECORDS.subList(0, 200)).lines();
    archive(dir.resolve(LINES), lines);
    pack(dir.resolve(LINES), dir.resolve(COLUMNS));
    byte[] sound = Files.readAllBytes(dir.resolve(COLUMNS));
    int noticed = 0;
    for (int at = 0; at < sound.length; at += 11) {
      byte[] changed = sound.clone();
      changed[at] ^= (byte) (1 << at % 8);
      Files.write(dir.resolve(COLUMNS), changed);
      try {
        assertThat(printed(dir.resolve(COLUMNS))).isEqualTo(lines);
      } catch (DamagedException _) {
        noticed++;
      }
    }
    assertThat(noticed).isGreaterThan(200);
  }

  @Test
  void aFileWithAnUnusualLineIsNotPacked() {
    Stream.of(
            "not a record\n",
            "\n",
            USUAL,
            USUAL.replace("\"1\"}", "\"01\"}") + '\n',
            USUAL.replace("01-01T", "02-31T") + '\n',
            USUAL.replace("edit", "ed\1it") + '\n',
            USUAL.replace("\"v\":1", "\"v\":2") + '\n')
        .forEach(
            odd ->
                assertThatThrownBy(
                        () -> {
                          archive(dir.resolve(LINES), USUAL + '\n' + odd);
                          pack(dir.resolve(LINES), dir.resolve(COLUMNS));
                        })
                    .as(odd)
                    .isInstanceOf(ColumnWriter.UnusualLineException.class));
  }

  private static boolean passes(Sifter sifter, String line) {
    return sifter.passes(line.getBytes(ISO_8859_1), line, 0, line.length());
  }

  private static List<String> everyPage(Shelf shelf, Search first) throws Exception {
    var lines = new ArrayList<String>();
    for (var after = Optional.of(first.after()); after.isPresent(); ) {
      var next =
          new Search(
              first.keys(),
              after.get(),
              first.untilMs(),
              first.limit(),
              first.command(),
              first.outcome());
      Found found = shelf.search(next).get();
      lines.addAll(found.lines().lines().toList());
      after = found.through();
    }
    return lines;
  }

  private static Shelf shelfWith(String sample, Path folder) throws Exception {
    if (sample != null) {
      Files.copy(samples.resolve(sample), folder.resolve(sample));
    }
    var shelf = new Shelf(folder, 1 << 30, Space::of);
    shelf.start(PACKS);
    await(() -> shelf.stock().handle((_, failure) -> failure == null).get());
    return shelf;
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(3000);
      Thread.sleep(20);
    }
  }

  private static void archive(Path file, String lines) throws IOException {
    try (var out = Files.newOutputStream(file);
        var writer = new Archive.Writer(out)) {
      var sorter = new Sorter(writer);
      sorter.add(lines);
      sorter.flush();
      writer.finish(true);
    }
  }

  private static void pack(Path source, Path packed) throws IOException {
    try (var out = Files.newOutputStream(packed)) {
      Packing.pack(source, out, new Hides("tftp", 1));
    }
  }

  private static String printed(Path file) throws IOException {
    var out = new ByteArrayOutputStream();
    AuditFiles.in(file).print(file, out);
    return out.toString(ISO_8859_1);
  }
}
