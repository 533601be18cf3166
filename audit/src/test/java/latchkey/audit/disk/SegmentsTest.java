package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Key;
import latchkey.audit.Packer;
import latchkey.audit.Page;
import latchkey.audit.Piece;
import latchkey.audit.Place;
import latchkey.audit.Ranges;
import latchkey.audit.Records;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.Tail;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments on real disks: a server's folder, and two members'. */
class SegmentsTest {
  private static final String NAME = "audit-s-a-000000000001.jsonl.zst";
  private static final Retention SORTING =
      new Retention() {
        @Override
        public boolean hasSegments() {
          return true;
        }

        @Override
        public boolean sorts() {
          return true;
        }
      };
  private static final Retention AS_IT_IS =
      new Retention() {
        @Override
        public boolean compresses() {
          return false;
        }
      };

  @TempDir Path dir;
  private final List<Stored> written = new ArrayList<>();

  @Test
  void everyMachineEndsUpWithTheBytesThatTheServerCompressedOnce() throws IOException {
    try (Shelf server = start("server", SORTING);
        Shelf first = start("first", SORTING);
        Shelf second = start("second", SORTING)) {
      Packer packer = server.pack(NAME);
      for (int i = 0; i < 100; i++) {
        Batch batch = next(40);
        server.keep(batch, false).join();
        Piece piece = packer.add(batch);
        first.append(piece, false).join();
        first.append(piece, false).join();
        if (i % 30 == 7) {
          copy(NAME, first, second);
          assertHoldsAll(second);
        }
      }
      assertHoldsAll(first);
      first.append(packer.endPage().orElseThrow(), false).join();
      assertThat(unpacked("first/" + NAME)).isEqualTo(Batch.of(written).lines());
      first.append(packer.seal(true).join(), false).join();
      copy(NAME, first, second);

      assertThat(second.tails()).isEmpty();
      assertHoldsAll(second);
      Path archive = dir.resolve("server/audit-000000001.jsonl.zst");
      await(() -> Files.exists(archive));
      assertThat(dir.resolve("first/" + NAME)).hasSameBinaryContentAs(archive);
      assertThat(dir.resolve("second/" + NAME)).hasSameBinaryContentAs(archive);
    }
  }

  @Test
  void aFollowerGetsTheSameBytesAndPagesHoweverFarBehindItIs() throws IOException {
    try (Shelf first = start("first", SORTING);
        Shelf second = start("second", SORTING)) {
      Packer packer = first.pack(NAME);
      for (int behind : new int[] {1, 1, 2, 9, 70, 3}) {
        for (int batch = 1; batch <= behind; batch++) {
          first.append(packer.add(next(2)), false).join();
          if (batch % 4 == 0) {
            first.append(packer.endPage().orElseThrow(), false).join();
          }
        }
        copy(NAME, first, second);

        assertHoldsAll(second);
        assertThat(dir.resolve("second/" + NAME))
            .hasSameBinaryContentAs(dir.resolve("first/" + NAME));
      }
    }
  }

  @Test
  void aBusySegmentThatBeginsInMidFileEndsSoonAndTheNextDoesNot() throws IOException {
    try (var server = new Shelf(dir.resolve("server"), 10 << 20, _ -> new Space(900, 1000));
        Shelf member = start("member", SORTING)) {
      Packer first = server.pack(NAME);
      first.allowHaste();
      for (boolean room = true; room; room = first.takes(Batch.of(List.of(written.getLast())))) {
        member.append(first.add(next(2000)), false).join();
      }
      member.append(first.seal(true).join(), false).join();
      Batch all = Batch.of(written);

      assertThat(all.lines().length()).isBetween(8 << 20, 9 << 20);
      assertThat(unpacked("member/" + NAME)).isEqualTo(all.lines());

      Packer second = server.pack("audit-s-a-2.jsonl.zst");
      second.allowHaste();
      second.add(all);

      assertThat(second.takes(next(1))).isTrue();
    }
  }

  @Test
  void aPieceThatWouldLeaveAGapIsRefusedAndSoIsANameThatLeavesTheFolder() throws IOException {
    try (Shelf member = start("member", SORTING)) {
      Packer packer = member.pack(NAME);
      var pieces = List.of(packer.add(next(1)), packer.add(next(1)), packer.add(next(1)));
      assertThatThrownBy(member.append(pieces.get(1), false)::join)
          .hasMessageContaining("not growing");
      member.append(pieces.get(0), false).join();
      assertThatThrownBy(member.append(pieces.get(2), false)::join).hasMessageContaining("gap");
      assertThat(member.stock().join().held().count()).isEqualTo(1);
      assertThatThrownBy(() -> member.pack("audit-../x-1.jsonl.zst").add(next(1)))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aCrashAtAnyByteKeepsEveryBatchThatWasWholeAndInventsNothing() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var recordsUpTo = new TreeMap<>(Map.of(0, 0));
    try (Shelf server = start("server", SORTING)) {
      Packer packer = server.pack(NAME);
      for (int i = 1; i <= 6; i++) {
        bytes.write(packer.add(next(5)).bytes());
        recordsUpTo.put(bytes.size(), written.size());
        if (i == 3) {
          bytes.write(packer.endPage().orElseThrow().bytes());
        }
      }
    }
    for (int length = 0; length <= bytes.size(); length++) {
      var volume =
          new Volume(Files.write(dir.resolve(NAME), Arrays.copyOf(bytes.toByteArray(), length)));
      volume.load();
      assertThat(linesOf(volume))
          .isEqualTo(
              Batch.of(written.subList(0, recordsUpTo.floorEntry(length).getValue())).lines());
    }
    bytes.write(new byte[] {-1, -1, -1, -1, -1});
    var volume = new Volume(Files.write(dir.resolve(NAME), bytes.toByteArray()));
    volume.load();
    assertThat(linesOf(volume)).isEqualTo(Batch.of(written).lines());
    assertThat(volume.hasUnreadableEnd()).isTrue();
  }

  @Test
  void aMemberIndexesWhatADeadServerLeft() throws IOException {
    try (Shelf member = start("member", AS_IT_IS)) {
      Packer packer = member.pack(NAME);
      for (int i = 0; i < 30; i++) {
        member.append(packer.add(next(70)), false).join();
      }
    }
    try (Shelf member = start("member", SORTING)) {
      await(() -> Files.notExists(dir.resolve("member/" + NAME)));
      assertHoldsAll(member);
    }
    assertThat(unpacked("member/audit-000000001.jsonl.zst")).isEqualTo(Batch.of(written).lines());
  }

  @Test
  void anOldMixedArchiveIsSortedOnceAndThenCopiedWhole() throws IOException {
    Path mixed = Files.createDirectory(dir.resolve("first")).resolve("audit-000000001.jsonl.zst");
    try (var out = Files.newOutputStream(mixed);
        var writer = new Archive.Writer(out)) {
      for (int page = 0; page < 10; page++) {
        String lines = next(100).lines();
        Stored late = Records.of("wrong", "a", page + 1, page, Records.command("u1", "r1"));
        writer.addPage(lines + late.json() + '\n');
      }
      writer.finish(false);
    }
    String before = unpacked("first/audit-000000001.jsonl.zst");
    try (Shelf first = start("first", SORTING);
        Shelf second = start("second", SORTING)) {
      await(() -> Files.notExists(mixed));
      Path sorted = dir.resolve("first/audit-000000002.jsonl.zst");
      try (Archive archive = Archive.open(sorted)) {
        assertThat(archive.all())
            .allMatch(it -> it.extent().newestMs() - it.extent().oldestMs() < 1000);
      }
      Ranges all = first.stock().join().held();
      String name = first.parcel(all, all).join().orElseThrow().segment();
      copy(name, first, second);
      assertThat(second.stock().join().held()).isEqualTo(all);
      assertThat(dir.resolve("second/" + name)).hasSameBinaryContentAs(sorted);
      assertThat(unpacked("second/" + name).lines())
          .containsExactlyInAnyOrderElementsOf(before.lines().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "emptied", "replaced"})
  void nothingIsAcknowledgedIntoAFileThatHasGone(String how) throws IOException {
    try (Shelf member = start("member", AS_IT_IS)) {
      Packer packer = member.pack(NAME);
      member.append(packer.add(next(5)), false).join();
      member.keep(next(5), false).join();
      for (String name : List.of(NAME, Shelf.LIVE_FILE)) {
        Path file = dir.resolve("member").resolve(name);
        switch (how) {
          case "deleted" -> Files.delete(file);
          case "emptied" -> Files.write(file, new byte[0]);
          default -> Files.move(Files.copy(file, dir.resolve("copy")), file, REPLACE_EXISTING);
        }
      }

      assertThatThrownBy(member.append(packer.add(next(5)), false)::join)
          .hasCauseInstanceOf(IOException.class);
      Batch plain = next(5);
      member.keep(plain, false).exceptionallyCompose(_ -> member.keep(plain, false)).join();

      assertThat(member.read(plain.ranges()).join().records())
          .containsAnyElementsOf(plain.records());
      assertThat(dir.resolve("member/audit.jsonl")).content().endsWith(plain.lines());
    }
  }

  @Test
  void idleFilesThatAreMovedOffCountAsLostAndCanBeSentBack() throws IOException {
    try (Shelf member = start("member", AS_IT_IS)) {
      Piece piece = member.pack(NAME).add(next(5));
      member.append(piece, false).join();
      member.keep(next(5), false).join();

      Files.delete(dir.resolve("member").resolve(NAME));
      Files.delete(dir.resolve("member").resolve(Shelf.LIVE_FILE));

      await(() -> member.stock().join().held().isEmpty());
      assertThat(member.tails()).isEmpty();
      await(() -> member.append(piece, false).handle((_, failure) -> failure == null).join());
      member.keep(Batch.of(written.subList(5, 10)), false).join();
      assertThat(member.stock().join().held()).isEqualTo(Extent.of(written).ranges());
    }
  }

  @Test
  void anOpenSegmentThatIsDamagedIsNotPassedOnAndIsCopiedAgain() throws IOException {
    try (Shelf first = start("first", SORTING);
        Shelf second = start("second", SORTING)) {
      Packer packer = first.pack(NAME);
      first.append(packer.add(next(100)), false).join();
      first.append(packer.endPage().orElseThrow(), false).join();
      copy(NAME, first, second);
      byte[] bytes = Files.readAllBytes(dir.resolve("second/" + NAME));
      bytes[bytes.length / 2] ^= 1;
      Files.write(dir.resolve("second/" + NAME), bytes);

      assertThatThrownBy(second.after(new Tail(NAME, 0))::join).hasMessageContaining("is bad");

      assertThat(second.tails()).isEmpty();
      Piece whole = first.after(new Tail(NAME, 0)).join().orElseThrow();
      await(() -> second.append(whole, false).handle((_, failure) -> failure == null).join());
      assertHoldsAll(second);
    }
  }

  @Test
  void aSegmentThatIsAskedForBeforeItsFileIsMadeIsNotForgotten() throws IOException {
    var catalogue = new Catalogue(dir);
    Volume volume = Volume.growing(dir.resolve(NAME));
    catalogue.startGrowing(volume);

    assertThat(new Parcels(catalogue).after(new Tail(NAME, 0))).isEmpty();
    assertThat(catalogue.named(NAME)).isSameAs(volume);
  }

  @Test
  void searchesSkipWhatEarlierOnesFoundToLackAKeyButNotWhatWasAddedSince() throws IOException {
    var catalogue = new Catalogue(dir);
    try (var writer = Executors.newSingleThreadExecutor()) {
      var room = new Room(dir, _ -> new Space(900, 1000), System::nanoTime);
      var inflow = new Inflow(catalogue, room, new Journal(dir), writer);
      Packer packer = new StreamPacker(NAME, 1 << 30, writer, _ -> {});
      inflow.append(packer.add(next(5)), false).join();
      Volume volume = catalogue.named(NAME);

      assertThat(countOf("r7", catalogue)).isZero();
      try (Pages pages = volume.open()) {
        assertThat(pages.with(device("r7"))).isEmpty();
      }
      inflow.append(packer.add(next(5)), false).join();
      assertThat(countOf("r7", catalogue)).isOne();

      inflow.append(packer.endPage().orElseThrow(), false).join();
      inflow.append(packer.seal(false).join(), false).join();
      for (int number = 1; number <= 10; number++) {
        assertThat(countOf("r" + number, catalogue)).isOne();
      }
      try (Pages pages = volume.open()) {
        assertThat(pages.with(device("r11"))).isEmpty();
      }
    }
  }

  private static List<Key> device(String name) {
    return List.of(new Key(Key.Kind.DEVICE, name));
  }

  private static long countOf(String device, Catalogue catalogue) throws IOException {
    var search = new Search(device(device), Place.before(0), Long.MAX_VALUE, 999);
    try (var scan = new Scan(catalogue, search, Sifter.Masking.UNKNOWN, Runnable::run)) {
      return scan.run(System.nanoTime() + Duration.ofMinutes(1).toNanos()).lines().lines().count();
    }
  }

  private Batch next(int count) {
    for (int i = 0; i < count; i++) {
      int seq = written.size() + 1;
      written.add(
          Records.of(
              "s", "a", seq, 3_600_000 + seq, Records.command("u" + seq % 7, "r" + seq % 50)));
    }
    return Batch.of(written.subList(written.size() - count, written.size()));
  }

  private static void copy(String segment, Shelf from, Shelf to) {
    long length = to.tails().stream().mapToLong(Tail::length).sum();
    to.append(from.after(new Tail(segment, length)).join().orElseThrow(), false).join();
  }

  private void assertHoldsAll(Shelf shelf) {
    assertThat(shelf.stock().join().held()).isEqualTo(Extent.of(written).ranges());
    assertThat(shelf.read(Extent.of(written).ranges()).join().records()).isEqualTo(written);
    var search =
        new Search(List.of(new Key(Key.Kind.DEVICE, "r7")), Place.before(0), Long.MAX_VALUE, 999);
    assertThat(Stored.parseAll(shelf.search(search).join().lines()))
        .isEqualTo(written.stream().filter(it -> it.field("device").equals("r7")).toList());
  }

  private static String linesOf(Volume volume) throws IOException {
    var lines = new StringBuilder();
    try (Pages pages = volume.open()) {
      for (Page page : pages.all()) {
        lines.append(new String(pages.read(page), US_ASCII));
      }
    }
    return lines.toString();
  }

  private Shelf start(String folder, Retention retention) {
    var shelf = new Shelf(dir.resolve(folder), 1 << 30, _ -> new Space(900, 1000));
    shelf.start(retention);
    await(() -> shelf.stock().handle((stock, _) -> stock != null).join());
    return shelf;
  }

  private static void await(BooleanSupplier condition) {
    Patience.await(Duration.ofSeconds(30), condition, () -> "the folder was not tidied");
  }

  private String unpacked(String file) throws IOException {
    try (var in = new ZstdInputStream(Files.newInputStream(dir.resolve(file)))) {
      return new String(in.readAllBytes(), US_ASCII);
    }
  }
}
