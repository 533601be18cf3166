package latchkey.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Channel;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Copies;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;
import latchkey.audit.RecordClock;
import latchkey.audit.Trail;
import latchkey.audit.disk.LastTime;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Zstandard;
import latchkey.config.ServerOptions;
import latchkey.consensus.GroupTime;
import latchkey.export.Exporters;
import latchkey.feed.View;
import latchkey.linux.DurableFile;
import latchkey.linux.Poller;
import latchkey.linux.Priority;
import latchkey.server.KeptRecords;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import latchkey.server.audit.Syslog;
import latchkey.server.metrics.AuditMetrics;
import latchkey.store.witness.ServerNote;
import latchkey.wire.Feature;
import latchkey.wire.Release;

/** A server's audit log, wired to its own disk and to its region's store members. */
final class ServerAudit implements Trail, Retention {
  /** Its last records reach a second member, and it hears of that, in about a second. */
  private static final long LEAVE_PATIENCE_MS = 2500;

  final AuditWriter writer;
  final ClusterSearch search;
  final KeptRecords acknowledged;

  /** For brief questions. It uses connections that are open anyway. */
  final ClusterSearch inquiry;

  private final Channel lane;
  private final Channel keeping;
  private final Shelf shelf;
  private final Copies copies;
  private final RecordClock clock;
  private final LastTime lastTime;
  private final boolean recordsExpire;
  private final int mostFiles;
  private final Exporters exporters;

  private volatile LongSupplier groupTimeMs = () -> 0;
  private volatile boolean isOneOfACrowd;
  private volatile Supplier<View> view = () -> View.EMPTY;

  ServerAudit(Node node, ServerOptions options, PrometheusRegistry metrics) throws IOException {
    Path dir = node.config.auditDir();
    mostFiles = options.auditFiles() == 0 ? Integer.MAX_VALUE : options.auditFiles();
    claim(node, dir);
    Zstandard.load();
    boolean blank = Files.notExists(dir.resolve(Shelf.LIVE_FILE));
    lane = AuditLane.open(node, "audit-watch");
    shelf = AuditLane.shelf(node, dir, (long) options.auditFileMib() << 20);
    try {
      shelf.open();
    } catch (IOException e) {
      throw new IOException("cannot open the audit log in " + dir + ": " + e, e);
    }
    clock =
        new RecordClock(
            node.loop,
            () -> groupTimeMs.getAsLong(),
            () -> node.around.layout().membersIn(node.around.self().region()),
            member -> GroupTime.guessAt(member, node.around));
    recordsExpire = node.config.settings().auditRetention().isPresent();
    acknowledged = new KeptRecords(node.config.settings().auditRetention());
    lastTime = new LastTime(dir, () -> groupTimeMs.getAsLong(), lane.loop()::monotonicMs);
    keeping = AuditLane.open(node, "audit-copies");
    copies = AuditLane.copies(node, () -> groupTimeMs.getAsLong(), keeping, lane, shelf, false);
    if (blank) {
      copies.beginBlank();
    }
    node.own(() -> copies.leave().completeOnTimeout(null, LEAVE_PATIENCE_MS, MILLISECONDS).join());
    var collector = options.syslog().map(node::resolve).orElse(null);
    Syslog syslog = collector == null ? null : new Syslog(collector, node.id());
    var platforms = Platforms.in(() -> view.get());
    writer =
        node.own(
            new AuditWriter(
                node.id(),
                platforms,
                keeping.loop(),
                this::keep,
                () -> copies.health().room(),
                syslog));
    writer.stampWith(this::nowMs);
    writer.signWith(AuditLane.signer(node));
    search =
        new ClusterSearch(node.around.layouts(), AuditLane.openForSearches(node, "audit-search"));
    inquiry = new ClusterSearch(node.around.layouts(), lane);
    AuditMetrics.register(metrics, writer, copies::health, lane.loop());
    exporters =
        node.own(
            new Exporters(options, node.id(), this, new Remasking(platforms), dir, blank, metrics));
  }

  /** Call it once the snapshots have been read. */
  void start(Supplier<View> view, LongSupplier groupTimeMs) {
    this.view = view;
    this.groupTimeMs = groupTimeMs;

    // Hundreds of such threads would only interrupt each other, and their members.
    if (!isOneOfACrowd) {
      keeping.loop().execute(Priority::runBriefly);
      shelf.writeBriefly();
    }
    clock.start();
    copies.start();
    exporters.start();
    writer.reportStrangers(lane.loop());
  }

  /** See {@link Copies#spreadOverMembers}. */
  void spreadOverMembers() {
    isOneOfACrowd = true;
    copies.spreadOverMembers();
    writer.joinACrowd();
  }

  /** Repairs and exports need this. Keeping new records does not. */
  void readOldFiles() {
    shelf.start(this);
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
      return copies.backlog().next(delivered).get();
    } catch (ExecutionException e) {
      throw new IOException("cannot read the audit log: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public Optional<Ranges> held() {
    return copies.backlog().held();
  }

  @Override
  public long nowMs() {
    return lastTime.correct(clock.nowMs());
  }

  @Override
  public Ranges remembered(String sink) {
    return copies.backlog().remembered(sink);
  }

  @Override
  public void holdBack(String sink, Supplier<Ranges> delivered) {
    copies.backlog().holdBack(sink, delivered);
  }

  @Override
  public boolean hasSegments() {
    return true;
  }

  @Override
  public boolean packs() {
    return Feature.AUDIT_COLUMNS.isOnAt(lane.level().getAsInt());
  }

  @Override
  public boolean rests() {
    return true;
  }

  @Override
  public void prepare() throws IOException {
    lastTime.save();
  }

  @Override
  public boolean mayDelete(Extent file, int newerFiles) {
    boolean due =
        copies.isExpired(file) || (newerFiles >= mostFiles && copies.areSpare(file.ranges()));
    return due
        && copies.backlog().delivered().map(all -> all.containsAll(file.ranges())).orElse(true);
  }

  private CompletableFuture<Void> keep(Batch batch, boolean vital) {
    var kept = new CompletableFuture<Void>();
    copies
        .keep(batch, vital)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                acknowledged.add(batch.extent());
                Poller.wakingOnce(() -> kept.complete(null));
              } else {
                kept.completeExceptionally(failure);
              }
            });
    return recordsExpire ? kept.thenCompose(_ -> clock.vouchFor(batch.extent())) : kept;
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
