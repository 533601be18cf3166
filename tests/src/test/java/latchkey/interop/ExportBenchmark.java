package latchkey.interop;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.Health;
import latchkey.audit.Ranges;
import latchkey.audit.Stock;
import latchkey.audit.Trail;
import latchkey.audit.VariedRecords;
import latchkey.audit.disk.AuditFiles;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Space;
import latchkey.config.Endpoint;
import latchkey.config.KafkaOptions;
import latchkey.config.ServerOptions;
import latchkey.config.SyslogTlsOptions;
import latchkey.export.Certificates;
import latchkey.export.Exporters;
import latchkey.lab.Folders;
import latchkey.link.NettyLoop;
import latchkey.runtime.Series;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;

/**
 * Writes records to a server's audit log at a fixed rate, and prints each second how far behind a
 * real sink is. The arguments are the sink, the rate, and perhaps a folder of closed files to catch
 * up with. Without those, the sink is killed for a while.
 */
final class ExportBenchmark {
  private static final int KILL_AT_S = 30;
  private static final int RESTART_AT_S = 50;
  private static final int END_AT_S = 90;
  private static final int DISTINCT_RECORDS = 200_000;
  private static final int TICKS = 100;

  private ExportBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path dir = Files.createTempDirectory("export");
    var files = Certificates.write(dir, Daemon.HOST);
    var metrics = new PrometheusRegistry();
    boolean hasBacklog = args.length > 2;
    if (hasBacklog) {
      Path folder = Files.createDirectory(dir.resolve("audit"));
      for (Path file : AuditFiles.in(Path.of(args[2])).files()) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    }
    try (Daemon sink =
            args[0].equals("kafka") ? new KafkaBroker(dir, files) : new Rsyslog(dir, files);
        var shelf = new Shelf(dir.resolve("audit"), 128 << 20, Space::of);
        var loop = new NettyLoop("audit");
        var writer =
            new AuditWriter("s", Platforms.NONE, loop, shelf::keep, () -> Health.Room.OK, null);
        var exporters =
            new Exporters(
                options(sink, files),
                "s",
                new Own(shelf),
                new Remasking(Platforms.NONE),
                dir,
                false,
                metrics)) {
      sink.start();
      sink.awaitListening();
      shelf.start(new Retention() {});
      while (shelf.stock().handle((_, failure) -> failure != null).join()) {
        Thread.sleep(50);
      }
      exporters.start();
      run(sink, writer, metrics, Integer.parseInt(args[1]), hasBacklog);
    } finally {
      Folders.delete(dir);
    }
  }

  private static void run(
      Daemon sink,
      AuditWriter writer,
      PrometheusRegistry metrics,
      int perSecond,
      boolean hasBacklog)
      throws IOException, InterruptedException {
    var varied = new VariedRecords(2, 3000, VariedRecords.START_MS);
    List<VariedRecords.Event> events =
        Stream.generate(varied::next).limit(DISTINCT_RECORDS).toList();
    int written = 0;
    long startNs = System.nanoTime();
    for (int second = 0; second < (hasBacklog ? KILL_AT_S : END_AT_S); second++) {
      if (second == KILL_AT_S) {
        sink.kill();
      } else if (second == RESTART_AT_S) {
        sink.start();
      }
      for (int tick = 1; tick <= TICKS; tick++) {
        for (int i = 0; i < perSecond / TICKS; i++) {
          VariedRecords.Event event = events.get(written++ % events.size());
          writer.note(event.name(), event.fields());
        }
        Duration due = Duration.ofSeconds((long) second * TICKS + tick).dividedBy(TICKS);
        Thread.sleep(due.minusNanos(System.nanoTime() - startNs));
      }
      System.out.printf(
          "%.1f s, CPU %s, unrecorded %d, %s%n",
          (System.nanoTime() - startNs) / 1e9,
          ProcessHandle.current().info().totalCpuDuration().orElseThrow(),
          writer.unrecorded(),
          Series.scrape(metrics)
              .lines()
              .filter(line -> line.startsWith("latchkey_export"))
              .toList());
    }
  }

  private static ServerOptions options(Daemon sink, Certificates files) throws IOException {
    Optional<KafkaOptions> kafka = Optional.empty();
    Optional<SyslogTlsOptions> syslog = Optional.empty();
    if (sink instanceof KafkaBroker broker) {
      Path file = sink.dir.resolve("kafka.properties");
      Files.writeString(file, broker.properties(KafkaBroker.PASSWORD));
      kafka = Optional.of(new KafkaOptions("audit", file));
    } else {
      syslog =
          Optional.of(
              new SyslogTlsOptions(
                  Endpoint.parse(sink.address()),
                  Optional.of(files.ca()),
                  Optional.of(files.client()),
                  Optional.of(files.clientKey()),
                  SyslogTlsOptions.USUAL_MESSAGE_BYTES));
    }
    return new ServerOptions(
        List.of(), 0, 128, 0, Optional.empty(), kafka, syslog, Optional.empty());
  }

  /** A server's own files, with no members. */
  private record Own(Shelf shelf) implements Trail {
    @Override
    public Batch next(Ranges delivered) {
      return shelf.read(held().orElseThrow().minus(delivered)).join();
    }

    @Override
    public Optional<Ranges> held() {
      return Optional.of(shelf.stock().thenApply(Stock::held).join());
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
}
