package latchkey.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import latchkey.audit.Ranges;
import latchkey.audit.Trail;
import latchkey.config.KafkaOptions;
import latchkey.config.ServerOptions;
import latchkey.config.SyslogTlsOptions;
import latchkey.linux.Priority;
import latchkey.runtime.Series;
import latchkey.server.audit.Remasking;
import latchkey.store.witness.ServerNote;

/** The exporters that a server's options ask for, with their threads and metrics. */
public final class Exporters implements AutoCloseable {
  private static final long ROUND_MS = 2000;
  private static final long SAVE_GAP_MS = 1000;

  /** They yield the CPU to devices' requests, and so do the threads that they start. */
  static final ThreadFactory THREADS =
      Priority.lowered(Thread.ofPlatform().daemon().name("export-", 0).factory());

  private final Trail trail;
  private final Remasking remasking;
  private final Path dir;
  private final boolean blank;
  private final Map<String, Exporter> exporters = new TreeMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<Cursor> cursors = new ArrayList<>();
  private final ScheduledExecutorService saver =
      Executors.newSingleThreadScheduledExecutor(THREADS);

  /**
   * Holds back the trail's retention. It fails if a sink's files are unusable, but dials nobody.
   *
   * @param dir where the cursors are kept
   * @param blank whether the server has lost its files, or never had any. Only then do the members'
   *     memories count, so that deleting a cursor sends everything again.
   */
  public Exporters(
      ServerOptions options,
      String server,
      Trail trail,
      Remasking remasking,
      Path dir,
      boolean blank,
      PrometheusRegistry metrics)
      throws IOException {
    this.trail = trail;
    this.remasking = remasking;
    this.dir = dir;
    this.blank = blank;
    if (options.kafka().isPresent()) {
      KafkaOptions kafka = options.kafka().get();
      add("kafka", () -> new KafkaSink(kafka, server));
    }
    if (options.syslogTls().isPresent()) {
      SyslogTlsOptions syslog = options.syslogTls().get();
      add("syslog_tls", () -> new SyslogSink(syslog));
    }
    if (!exporters.isEmpty()) {
      register(metrics);
    }
  }

  public void start() {
    threads.forEach(Thread::start);
    for (Cursor cursor : cursors) {
      saver.scheduleWithFixedDelay(cursor::save, 0, SAVE_GAP_MS, MILLISECONDS);
    }
  }

  /** For any thread. Those that are unknown are left out. */
  public List<ServerNote.Export> lags() {
    var lags = new ArrayList<ServerNote.Export>();
    exporters.forEach(
        (sink, it) -> it.lagMs().ifPresent(ms -> lags.add(new ServerNote.Export(sink, ms))));
    return lags;
  }

  /** Waits for no sink. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    saver.shutdown();
  }

  private void add(String name, Sink.Opener sinks) throws IOException {
    sinks.open().close();
    var cursor = new Cursor(dir.resolve(name + ".cursor"));
    Supplier<Ranges> inherited = () -> blank ? trail.remembered(name) : Ranges.NONE;
    var exporter = new Exporter(name, trail, remasking, cursor, inherited, sinks, ROUND_MS);
    trail.holdBack(name, cursor::delivered);
    cursors.add(cursor);
    threads.add(THREADS.newThread(exporter));
    exporters.put(name, exporter);
  }

  private void register(PrometheusRegistry metrics) {
    Series.gauges(
        metrics,
        "latchkey_export_lag_seconds",
        "The age of the oldest audit record that the sink has not confirmed.",
        gauge ->
            exporters.forEach((sink, exporter) -> gauge.call(orNaN(exporter.lagMs()) / 1000, sink)),
        "sink");
    Series.gauges(
        metrics,
        "latchkey_export_lag_records",
        "Audit records that the sink has not confirmed.",
        gauge ->
            exporters.forEach((sink, exporter) -> gauge.call(orNaN(exporter.lagRecords()), sink)),
        "sink");
  }

  private static double orNaN(Optional<Long> lag) {
    return lag.map(Long::doubleValue).orElse(Double.NaN);
  }
}
