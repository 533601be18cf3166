package latchkey.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.audit.Records;
import latchkey.audit.Stored;
import latchkey.audit.Trail;
import latchkey.runtime.Patience;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExporterTest {
  private static final long HOUR_MS = 3_600_000;

  @TempDir Path dir;

  private final List<Stored> records =
      LongStream.rangeClosed(1, 500)
          .mapToObj(
              seq ->
                  Records.of(
                      "s",
                      "r",
                      seq,
                      System.currentTimeMillis() - HOUR_MS,
                      Records.command("a", "d") + ",\"command\":\"enable secret hunter2\""))
          .toList();
  private final Ranges all = Batch.of(records).ranges();
  private volatile Ranges stored = Ranges.NONE;
  private volatile boolean loaded = true;
  private long sentCount;
  private final StringBuilder sentLines = new StringBuilder();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theCursorNeverPassesWhatAFailingSinkHasStored(long seed) throws Exception {
    var random = new Random(seed);
    while (!cursor().delivered().equals(all)) {
      Cursor cursor = cursor();
      long stopAt = cursor.delivered().count() + 100;
      run(
          exporter(cursor, Ranges.NONE, () -> new LateSink(() -> random.nextInt(8) == 0)),
          () -> {
            Ranges delivered = cursor.delivered();
            assertThat(stored.containsAll(delivered)).isTrue();
            return delivered.count() >= Math.min(stopAt, records.size());
          });
      cursor.save();
    }
    assertThat(stored).isEqualTo(all);
    assertThat(sentCount).as("some were lost, and sent again").isGreaterThan(records.size());
  }

  @Test
  void onlyWhatNeitherTheCursorNorTheMembersNameIsSentAndOnlyOnce() throws Exception {
    Cursor before = cursor();
    before.add(Ranges.of("s", "r", 1, 101));
    before.save();
    Exporter exporter =
        exporter(cursor(), Ranges.of("s", "r", 201, 301), () -> new LateSink(() -> false));

    run(
        exporter,
        () ->
            exporter.lagRecords().equals(Optional.of(0L))
                && exporter.lagMs().equals(Optional.of(0L)));

    assertThat(stored.text()).isEqualTo("s r 101 200\ns r 301 500\n");
    assertThat(sentCount).isEqualTo(300);
  }

  @Test
  void aSecretThatAnEarlierReleaseStoredIsNotSent() throws Exception {
    Exporter exporter = exporter(cursor(), Ranges.NONE, () -> new LateSink(() -> false));

    run(exporter, () -> exporter.lagRecords().equals(Optional.of(0L)));

    assertThat(sentLines).doesNotContain("hunter2");
    assertThat(Stored.parseAll(sentLines.toString()))
        .hasSameSizeAs(records)
        .allMatch(record -> record.field("command").equals("enable secret [secret]"));
  }

  @Test
  void theLagOfADeadSinkIsThatOfTheOldestRecord() throws Exception {
    Exporter exporter = exporter(cursor(), Ranges.NONE, () -> new LateSink(() -> true));

    run(exporter, () -> exporter.lagMs().orElse(0L) >= HOUR_MS);

    assertThat(exporter.lagRecords()).contains(500L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "s r 1 500\n",
        "latchkey export cursor 2\ns r 1 500\n",
        "latchkey export cursor 1\ns r 1 5",
        "latchkey export cursor 1\ns r 1 x\n"
      })
  void aCursorThatCannotBeTrustedNamesNothing(String text) throws IOException {
    Files.writeString(dir.resolve("cursor"), text);

    assertThat(cursor().delivered()).isEqualTo(Ranges.NONE);
  }

  @Test
  void theLagIsUnknownUntilTheFilesAreReadAndThenTrueThoughTheSinkCannotBeOpened()
      throws Exception {
    loaded = false;
    var attempts = new AtomicInteger();
    Exporter exporter =
        exporter(
            cursor(),
            Ranges.NONE,
            () -> {
              attempts.incrementAndGet();
              throw new IOException("it is down");
            });
    run(exporter, () -> attempts.get() > 2);
    assertThat(exporter.lagMs()).isEmpty();
    assertThat(exporter.lagRecords()).isEmpty();

    loaded = true;
    run(exporter, () -> exporter.lagMs().isPresent());

    assertThat(exporter.lagMs().orElseThrow()).isGreaterThanOrEqualTo(HOUR_MS);
  }

  @Test
  void noFlippedBitMakesACursorNameARecordThatWasNotDelivered() throws IOException {
    Cursor cursor = cursor();
    cursor.add(Ranges.of("s", "r", 1, 130).plus(Ranges.of("s", "t", 7, 20)));
    cursor.save();
    assertThat(cursor().delivered()).isEqualTo(cursor.delivered());
    byte[] sound = Files.readAllBytes(dir.resolve("cursor"));

    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(dir.resolve("cursor"), damaged);

      assertThat(cursor.delivered().containsAll(cursor().delivered())).as("bit " + bit).isTrue();
    }
  }

  @Test
  void aCursorOfAnEarlierReleaseIsTakenAndGainsAChecksumThatSuchAReleaseIgnores()
      throws IOException {
    String header = "latchkey export cursor 1\n";
    Path file = Files.writeString(dir.resolve("cursor"), header + "s r 1 500\n");

    cursor().save();

    assertThat(cursor().delivered()).isEqualTo(all);
    assertThat(file).content().startsWith(header + "#crc32c");
    assertThat(Ranges.parse(Files.readString(file).substring(header.length()))).isEqualTo(all);
  }

  private Cursor cursor() {
    return new Cursor(dir.resolve("cursor"));
  }

  private Exporter exporter(Cursor cursor, Ranges inherited, Sink.Opener sinks) {
    return new Exporter(
        "test", new Listed(), new Remasking(Platforms.NONE), cursor, () -> inherited, sinks, 0);
  }

  private static void run(Exporter exporter, BooleanSupplier until) throws InterruptedException {
    Thread thread = Thread.ofPlatform().daemon().start(exporter);
    try {
      Patience.await(Duration.ofMinutes(1), until, () -> "the exporter did not get there");
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  private final class Listed implements Trail {
    @Override
    public Batch next(Ranges delivered) {
      return Batch.of(
          records.stream().filter(it -> loaded && !delivered.contains(it)).limit(7).toList());
    }

    @Override
    public Optional<Ranges> held() {
      return Optional.of(all).filter(_ -> loaded);
    }

    @Override
    public long nowMs() {
      return System.currentTimeMillis();
    }

    @Override
    public Ranges remembered(String sink) {
      return Ranges.NONE;
    }

    @Override
    public void holdBack(String sink, Supplier<Ranges> delivered) {}
  }

  /** Stores each round's records a round late, and loses the rest when it fails. */
  private final class LateSink implements Sink {
    private final BooleanSupplier fails;
    private Ranges thisRound = Ranges.NONE;
    private Ranges lastRound = Ranges.NONE;

    LateSink(BooleanSupplier fails) {
      this.fails = fails;
    }

    @Override
    public void send(Batch batch) {
      sentLines.append(batch.lines());
      sentCount += batch.ranges().count();
      if (fails.getAsBoolean()) {
        throw new IllegalStateException("a library's own failure");
      }
      thisRound = thisRound.plus(batch.ranges());
    }

    @Override
    public Ranges confirm() throws IOException {
      if (fails.getAsBoolean()) {
        throw new IOException("it is down");
      }
      Ranges confirmed = lastRound;
      stored = stored.plus(confirmed);
      lastRound = thisRound;
      thisRound = Ranges.NONE;
      return confirmed;
    }

    @Override
    public void close() {}
  }
}
