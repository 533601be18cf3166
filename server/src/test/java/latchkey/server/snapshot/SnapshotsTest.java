package latchkey.server.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import latchkey.feed.Delta;
import latchkey.feed.Mirror;
import latchkey.feed.RandomDeltas;
import latchkey.feed.View;
import latchkey.model.credentials.Keyring;
import latchkey.runtime.Series;
import latchkey.runtime.StillLoop;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
  private static final Keyring KEYRING = Keyring.generate(new Random(0));
  private static final Seal SEAL = new Seal(KEYRING, "cluster", "west");

  private final MemoryStorage storage = new MemoryStorage();
  private PrometheusRegistry metrics;
  private final List<View> history = new ArrayList<>(List.of(View.EMPTY));
  private final StillLoop loop = new StillLoop(0);
  private Random random = new Random(1);
  private Mirror mirror;
  private Rewrites rewrites = Rewrites.AT_ONCE;

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverWasDoneToThemSnapshotsGiveTheFurthestTrueViewThatTheyProve(long seed)
      throws IOException {
    random = new Random(seed);
    start(storage);
    step(new Delta.Raised(seed % 2 == 0 ? 6 : Level.NEWEST));
    var everWritten = new TreeMap<String, byte[]>();
    for (int interval = 0; interval < 25; interval++) {
      random.ints(random.nextInt(4)).forEach(_ -> stepAtRandom());
      intervalPasses();
      everWritten.putAll(storage.files);
    }
    storage.files.clear();
    var intact = new MemoryStorage();
    everWritten.forEach(
        (name, bytes) -> tamper(name, bytes, List.copyOf(everWritten.values()), intact));

    Union union = Union.of(storage, SEAL);

    assertThat(union.view().index()).isEqualTo(furthestByNames(Span.allIn(intact).keySet()));
    assertThat(image(union.view())).isEqualTo(image(history.get((int) union.view().index())));
    assertThat(union.unopened().keySet()).noneMatch(intact.files::containsKey);

    start(storage);
    mirror.jumpTo(history.getLast());
    intervalPasses();
    assertThat(Union.of(storage, SEAL).view().index())
        .as("one interval mends it")
        .isEqualTo(mirror.index());
  }

  @Test
  void aFolderThatHangsIsCountedAndTheServerStartsWithoutIt() throws InterruptedException {
    metrics = new PrometheusRegistry();
    var snapshots = new Snapshots(storage, SEAL, metrics);

    assertThat(snapshots.await(new CompletableFuture<>(), Duration.ofMillis(1)))
        .isSameAs(View.EMPTY);
    assertThat(Series.scrape(metrics)).contains("latchkey_snapshot_failures_total 1.0");
  }

  @Test
  void aFewMarksDoNotRewriteTheRest() {
    start(storage);
    revoke(20_000);
    intervalPasses();
    var before = Map.copyOf(storage.files);

    revoke(3);
    intervalPasses();
    intervalPasses();

    assertThat(storage.files).containsAllEntriesOf(before).hasSize(before.size() + 1);
    assertThat(storage.files.get("increment-1-2.snapshot").length).isLessThan(250);
  }

  @Test
  void aBaseThatOnlyShortensTheReplayWaitsForThisServersTurnAndNothingIsLostMeanwhile()
      throws IOException {
    rewrites = new Rewrites(3, () -> false);
    start(storage);
    revoke(20_000);

    for (int interval = 0; interval < 3; interval++) {
      intervalPasses();
      assertThat(hasABase()).isFalse();
      assertThat(Union.of(storage, SEAL).view().index()).isEqualTo(mirror.index());
    }
    intervalPasses();

    assertThat(hasABase()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 100})
  void aGapIsMendedOnceThereIsCpuOrAfterAFewIntervalsAnyway(int shortIntervals) {
    var passed = new AtomicInteger();
    rewrites = new Rewrites(3, () -> passed.getAndIncrement() < shortIntervals);
    start(storage);
    mirror.jumpTo(mirror.next(revocations(1)).view());

    while (!hasABase() && passed.get() < 100) {
      intervalPasses();
    }

    assertThat(passed).hasValue(1 + Math.min(shortIntervals, 3 + Rewrites.MOST_INTERVALS_FOR_CPU));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 100})
  void aBaseWaitsForTheDiskButNotForEver(int takenIntervals) {
    var ended = new AtomicInteger();
    var asked = new AtomicInteger();
    rewrites =
        Rewrites.AT_ONCE.inTurnsAt(
            () -> asked.getAndIncrement() < takenIntervals ? null : ended::incrementAndGet, 0.5);
    start(storage);
    mirror.jumpTo(mirror.next(revocations(1)).view());

    for (int i = 0; i < Math.min(takenIntervals, Rewrites.MOST_INTERVALS_FOR_THE_DISK); i++) {
      intervalPasses();
      assertThat(hasABase()).isFalse();
    }
    intervalPasses();

    assertThat(hasABase()).isTrue();
    assertThat(ended).hasValue(takenIntervals < Rewrites.MOST_INTERVALS_FOR_THE_DISK ? 1 : 0);
  }

  private boolean hasABase() {
    return storage.files.keySet().stream().anyMatch(name -> name.startsWith("base"));
  }

  @Test
  void aFewGenerationsAreKeptAndAnOlderOneStandsInForTheNewest() throws IOException {
    start(storage);
    for (int interval = 0; interval < 6 * Plan.MAX_INCREMENTS; interval++) {
      revoke(1);
      intervalPasses();
    }
    List<Span> bases = Span.allIn(storage).keySet().stream().filter(Span::isBase).toList();
    assertThat(bases).hasSize(Plan.GENERATIONS);
    assertThat(storage.files.size())
        .isLessThanOrEqualTo(Plan.GENERATIONS * (Plan.MAX_INCREMENTS + 2));

    storage.files.get(bases.getLast().name())[40] ^= 1;
    assertThat(image(start(storage))).isEqualTo(image(history.getLast()));
    assertThat(storage.files).doesNotContainKey(bases.getLast().name());
    assertThat(Series.scrape(metrics)).contains("latchkey_snapshots_skipped_total 1.0\n");
  }

  @Test
  void aSnapshotOpensOnlyWhereItWasSealed() throws IOException {
    start(storage);
    revoke(1);
    intervalPasses();

    var otherKeys = Keyring.generate(random);
    for (Seal other :
        List.of(
            new Seal(KEYRING, "cluster", "east"),
            new Seal(KEYRING, "other", "west"),
            new Seal(otherKeys, "cluster", "west"))) {
      assertThat(Union.of(storage, other).view().index()).isZero();
      assertThat(Union.of(storage, other).unopened().values())
          .singleElement()
          .asString()
          .contains("another cluster");
    }
    assertThat(new String(storage.files.get("increment-0-1.snapshot"), UTF_8))
        .doesNotContain("alice");
    storage.files.get("increment-0-1.snapshot")[7] = 9;
    assertThat(Union.of(storage, SEAL).unopened())
        .containsValue("its format version is 9, and this release reads up to " + Level.NEWEST);
  }

  @Test
  void aFullDiskIsCountedAndMadeUpFor() throws IOException {
    start(storage);
    storage.full = true;
    revoke(1);
    intervalPasses();
    storage.full = false;
    intervalPasses();

    assertThat(Series.scrape(metrics)).contains("latchkey_snapshot_failures_total 1.0\n");
    assertThat(Union.of(storage, SEAL).view().index()).isEqualTo(1);
  }

  @Test
  void aFolderThatIsRemovedFillsAgain(@TempDir Path dir) throws IOException {
    var folder = new Folder(dir.resolve("snapshots"));
    start(folder);
    revoke(1);
    intervalPasses();
    Files.move(folder.path(), dir.resolve("elsewhere"));
    revoke(1);
    intervalPasses();
    Files.writeString(folder.path().resolve("notes.txt"), "not ours");

    assertThat(image(start(folder))).isEqualTo(image(history.getLast()));
    assertThat(folder.list()).containsOnlyKeys("base-2.snapshot", "notes.txt");
  }

  private void tamper(String name, byte[] bytes, List<byte[]> others, MemoryStorage intact) {
    byte[] left = bytes.clone();
    switch (random.nextInt(12)) {
      case 0 -> left = null;
      case 1 ->
          left[random.nextInt(left.length - Integer.BYTES)] ^= (byte) (1 << random.nextInt(8));
      case 2 -> left = Arrays.copyOf(left, random.nextInt(left.length - Integer.BYTES));
      case 3 -> left = others.get(random.nextInt(others.size()));
      default -> {}
    }
    if (left != null) {
      storage.files.put(name, left);
    }
    if (Arrays.equals(left, bytes)) {
      intact.files.put(name, bytes);
    }
  }

  private static long furthestByNames(Set<Span> spans) {
    var reached = new TreeSet<>(Set.of(0L));
    for (Span span : spans) {
      if (span.isBase() || reached.contains(span.after())) {
        reached.add(span.through());
      }
    }
    return reached.last();
  }

  private View start(Storage where) {
    metrics = new PrometheusRegistry();
    var snapshots = new Snapshots(where, SEAL, metrics);
    mirror = new Mirror();
    mirror.jumpTo(snapshots.restore());
    snapshots.follow(mirror, loop, Duration.ofSeconds(30), Runnable::run, rewrites);
    return mirror.view();
  }

  private void intervalPasses() {
    loop.runNewestTimer();
  }

  private void stepAtRandom() {
    new RandomDeltas(random).step(mirror);
    history.add(mirror.view());
  }

  private void revoke(int count) {
    step(revocations(count));
  }

  private Delta revocations(int count) {
    return new RandomDeltas(random).revocations(count);
  }

  private void step(Delta delta) {
    mirror.step(delta);
    history.add(mirror.view());
  }

  private static List<ByteBuffer> image(View view) {
    return RandomDeltas.imageOf(view);
  }
}
