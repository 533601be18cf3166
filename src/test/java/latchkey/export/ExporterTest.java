package latchkey.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.audit.Records;
import latchkey.audit.Stored;
import latchkey.audit.Trail;
import latchkey.lab.Patience;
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

    run(exporter, () -> exporter.lagRecords() == 0 && exporter.lagMs() == 0);

    assertThat(stored.text()).isEqualTo("s r 101 200\ns r 301 500\n");
    assertThat(sentCount).isEqualTo(300);
  }

  @Test
  void aSecretThatAnEarlierReleaseStoredIsNotSent() throws Exception {
    Exporter exporter = exporter(cursor(), Ranges.NONE, () -> new LateSink(() -> false));

    run(exporter, () -> exporter.lagRecords() == 0);

    assertThat(sentLines).doesNotContain("hunter2");
    assertThat(Stored.parseAll(sentLines.toString()))
        .hasSameSizeAs(records)
        .allMatch(record -> record.field("command").equals("enable secret [secret]"));
  }

  @Test
  void theLagOfADeadSinkIsThatOfTheOldestRecord() throws Exception {
    Exporter exporter = exporter(cursor(), Ranges.NONE, () -> new LateSink(() -> true));

    run(exporter, () -> exporter.lagMs() >= HOUR_MS);

    assertThat(exporter.lagRecords()).isEqualTo(500);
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
      return Batch.of(records.stream().filter(it -> !delivered.contains(it)).limit(7).toList());
    }

    @Override
    public Ranges held() {
      return all;
    }

    @Override
    public Ranges remembered() {
      return Ranges.NONE;
    }

    @Override
    public void holdBack(Supplier<Ranges> delivered) {}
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
