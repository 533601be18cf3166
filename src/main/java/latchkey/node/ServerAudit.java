package latchkey.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Channel;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Copies;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;
import latchkey.audit.Trail;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Space;
import latchkey.audit.disk.Zstandard;
import latchkey.config.Endpoint;
import latchkey.config.ServerOptions;
import latchkey.export.Exporters;
import latchkey.feed.View;
import latchkey.linux.DurableFile;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import latchkey.server.audit.Syslog;
import latchkey.server.metrics.AuditMetrics;
import latchkey.store.ServerNote;
import latchkey.wire.Feature;
import latchkey.wire.Release;

/** A server's audit log, wired to its own disk and to its region's store members. */
final class ServerAudit implements Trail, Retention {
  final AuditWriter writer;
  final ClusterSearch search;

  private final Channel lane;
  private final Shelf shelf;
  private final Copies copies;
  private final int mostFiles;
  private final Exporters exporters;
  private volatile BooleanSupplier levelIsCurrent = () -> false;
  private volatile Supplier<View> view = () -> View.EMPTY;

  ServerAudit(Node node, ServerOptions options, PrometheusRegistry metrics) throws IOException {
    Path dir = node.config.auditDir();
    mostFiles = options.auditFiles() == 0 ? Integer.MAX_VALUE : options.auditFiles();
    claim(node, dir);
    Zstandard.load();
    boolean blank = Files.notExists(dir.resolve(Shelf.LIVE_FILE));
    lane = AuditLane.open(node, "audit-watch");
    shelf = node.own(new Shelf(dir, (long) options.auditFileMib() << 20, Space.sampled()));
    try {
      shelf.open();
    } catch (IOException e) {
      throw new IOException("cannot open the audit log in " + dir + ": " + e, e);
    }
    Channel keeping = AuditLane.open(node, "audit-copies");
    copies = AuditLane.copies(node, keeping, lane, shelf, false);
    var collector = options.syslog().map(Endpoint::resolve).orElse(null);
    Syslog syslog = collector == null ? null : new Syslog(collector, node.id());
    var platforms = Platforms.in(() -> view.get());
    writer =
        node.own(
            new AuditWriter(
                node.id(),
                platforms,
                keeping.loop(),
                copies::keep,
                () -> copies.health().room(),
                syslog));
    search = new ClusterSearch(node.around.layouts(), AuditLane.open(node, "audit-search"));
    AuditMetrics.register(metrics, writer, copies::health, lane.loop());
    exporters =
        node.own(
            new Exporters(options, node.id(), this, new Remasking(platforms), dir, blank, metrics));
  }

  /**
   * Call it once the snapshots have been read.
   *
   * @param serves whether the server holds a lease. Until then its level may be an old one
   */
  void start(Supplier<View> view, BooleanSupplier serves) {
    this.view = view;
    levelIsCurrent = serves;
    if (exports()) {
      shelf.start(this); // Until then an exporter would report that it owes nothing.
    }
    copies.start();
    exporters.start();
    writer.reportStrangers(lane.loop());
  }

  /** Searches and repairs need this. Keeping new records does not. */
  void readOldFiles() {
    if (!exports()) {
      shelf.start(this);
    }
  }

  private boolean exports() {
    return !exporters.lags().isEmpty();
  }

  /** For any thread. */
  ServerNote note() {
    return new ServerNote(Release.NAME, copies.health().ownDiskIsBad(), exporters.lags());
  }

  /** A log that does all the work of writing, but keeps nothing. */
  AuditWriter discarding(String server) {
    return AuditWriter.discarding(server, lane.loop());
  }

  @Override
  public Batch next(Ranges delivered) throws IOException {
    try {
      return copies.undelivered(delivered).get();
    } catch (ExecutionException e) {
      throw new IOException("cannot read the audit log: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public Ranges held() {
    return copies.exportable();
  }

  @Override
  public Ranges remembered() {
    return copies.remembered();
  }

  @Override
  public void holdBack(Supplier<Ranges> delivered) {
    copies.holdBack(delivered);
  }

  @Override
  public boolean compresses() {
    return lane.has(Feature.AUDIT_COPIES);
  }

  @Override
  public boolean hasSegments() {
    return lane.has(Feature.AUDIT_SEGMENTS);
  }

  @Override
  public boolean mayDelete(Extent file, int newerFiles) {
    boolean due =
        copies.isExpired(file)
            || (newerFiles >= mostFiles
                && copies.areSpare(file.ranges(), levelIsCurrent.getAsBoolean()));
    return due && copies.delivered().map(all -> all.containsAll(file.ranges())).orElse(true);
  }

  /**
   * Opening the log cuts off a torn tail, which under a running server would be its last records.
   */
  private static void claim(Node node, Path dir) throws IOException {
    Path lock = DurableFile.createFolder(dir).resolve(".lock");
    if (node.own(FileChannel.open(lock, CREATE, WRITE)).tryLock() == null) {
      throw new IOException(dir + " is in use by another running server");
    }
  }
}
