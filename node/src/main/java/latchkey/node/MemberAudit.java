package latchkey.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import latchkey.audit.Channel;
import latchkey.audit.Copies;
import latchkey.audit.Extent;
import latchkey.audit.Health;
import latchkey.audit.HolderService;
import latchkey.audit.Ranges;
import latchkey.audit.disk.Holds;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.WritersFiles;
import latchkey.audit.proof.Sealer;
import latchkey.link.LinkListener;
import latchkey.link.NettyLoop;
import latchkey.linux.Priority;
import latchkey.runtime.Loop;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's part in the audit log: its own few records and, in a store, copies of others'. */
final class MemberAudit {
  private static final Logger LOG = LoggerFactory.getLogger(MemberAudit.class);
  private static final long FILE_BYTES = 128 << 20;
  private static final long TIME_GAP_MS = 500;
  private static final long SEAL_GAP_MS = 2500;
  private static final long LONGEST_SEAL_GAP_MS = 60_000;

  /** Far less than a writer takes before it refuses. */
  private static final int MOST_QUEUED = 10_000;

  private record Own(Shelf shelf, Loop loop) {}

  private final Node node;
  private @Nullable Own own;

  /** The group's time a moment ago, or an earlier one while that is unknown. */
  private volatile long timeMs;

  /** Whether the retention lets a file go. Only a store knows what exporters wait for. */
  private volatile Predicate<Extent> released = _ -> false;

  private volatile Consumer<String> oldFiles = _ -> {};

  /** Records of its own from earlier runs are offered to the region's store members again. */
  MemberAudit(Node node) {
    this.node = node;
    if (Files.exists(node.config.auditDir().resolve(Shelf.LIVE_FILE))) {
      own();
    }
  }

  /** {@code groupTimeMs} is asked on the node's loop. */
  void followTime(LongSupplier groupTimeMs) {
    node.loop.every(TIME_GAP_MS, () -> timeMs = groupTimeMs.getAsLong());
  }

  /** Returns once the record is on disk. A step that cannot be audited does not happen. */
  void record(String event, String operator, String what) {
    record(event, operator, List.of(what));
  }

  /** The same, with one record for each detail. */
  void record(String event, String operator, List<String> details) {
    inARunOfItsOwn(writer -> recordIn(writer, event, operator, details));
  }

  private void inARunOfItsOwn(Consumer<AuditWriter> recording) {
    Own log = own();
    try (var writer =
        new AuditWriter(
            node.id(), Platforms.NONE, log.loop(), log.shelf()::keep, () -> Health.Room.OK, null)) {
      writer.signWith(AuditLane.signer(node));
      recording.accept(writer);
    } catch (IOException | CompletionException e) {
      String why =
          "cannot write the audit log in " + node.config.auditDir() + ": " + e.getMessage();
      throw new UncheckedIOException(new IOException(why, e));
    }
  }

  /** They are only in memory until then, so many share one sync. */
  static void recordIn(AuditWriter writer, String event, String operator, List<String> details) {
    for (List<String> some : details.stream().gather(Gatherers.windowFixed(MOST_QUEUED)).toList()) {
      CompletableFuture.allOf(
              some.stream()
                  .map(what -> writer.recordVital(event, "operator", operator, "detail", what))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  /** Searches then name the region until members have that server's files. */
  void expectOldFilesOf(String server) {
    oldFiles.accept(server);
  }

  /** A folder that cannot be used is logged, and stops nothing else that the member does. */
  void holdCopies(LinkListener listener, Path runDir, BooleanSupplier leads) {
    Path dir = node.config.auditDir().resolve("copies");
    Channel lane = AuditLane.open(node, "audit-watch");
    Shelf shelf = AuditLane.shelf(node, dir, FILE_BYTES);
    shelf.siftWith(Remasking.OF_COMMANDS);
    Copies copies = AuditLane.copies(node, () -> timeMs, lane, lane, shelf, true);
    var holds = new Holds(dir, copies.claims());
    var writers = new WritersFiles(dir, runDir.resolve(node.id() + ".notes"), copies.writers());
    copies.writers().tell(writers::note);
    oldFiles = copies.writers().withOldFiles()::add;
    released = file -> copies.isExpired(file) && holds.releases(file.ranges());
    shelf.start(
        new Keeping() {

          @Override
          public boolean sorts() {
            return true;
          }

          @Override
          public boolean isSearched() {
            return true;
          }

          @Override
          public boolean hasJournal() {
            return true;
          }

          @Override
          public void load(Ranges held) throws IOException {
            writers.load(held);
          }

          @Override
          public void prepare() throws IOException {

            try {
              holds.save(lane.loop().monotonicMs());
            } finally {
              writers.noteInMemory();
              writers.save();
            }
          }
        });
    copies.start();
    String region = node.config.identity().region();
    long firstBaseId = new SecureRandom().nextLong(1, Long.MAX_VALUE / 2);
    var service = new HolderService(region, shelf, copies, leads, firstBaseId);
    NettyLoop syncing = node.own(new NettyLoop("audit-records"));
    syncing.execute(Priority::runBriefly);
    shelf.syncSegmentsOn(syncing);
    listener.serveRecords(syncing, service);
    listener.serveAudit(node.own(new NettyLoop("audit-copies")), service);
    var sealer =
        new Sealer(
            node.id(),
            copies.endedRuns(),
            AuditLane.signer(node),
            System::currentTimeMillis,
            dir,
            seals ->
                inARunOfItsOwn(
                    it ->
                        seals.stream()
                            .map(it::recordSeal)
                            .toList()
                            .forEach(CompletableFuture::join)));
    Thread sealing = Thread.ofPlatform().daemon().name("audit-seal").start(() -> seal(sealer));
    node.own(sealing::interrupt);
  }

  private static void seal(Sealer sealer) {
    try {
      for (long gapMs = SEAL_GAP_MS; ; ) {
        Thread.sleep(gapMs);
        try {
          sealer.pass();
          gapMs = SEAL_GAP_MS;
        } catch (IOException | UncheckedIOException | ExecutionException e) {
          if (gapMs == SEAL_GAP_MS) {
            LOG.warn(
                "Cannot sign the last audit records of a run that has ended: {}", e.toString());
          }
          gapMs = Math.min(2 * gapMs, LONGEST_SEAL_GAP_MS);
        }
      }
    } catch (InterruptedException _) {
      // The member is being stopped.
    }
  }

  private synchronized Own own() {
    if (own == null) {
      Channel lane = AuditLane.open(node, "audit-own");
      Shelf shelf = AuditLane.shelf(node, node.config.auditDir(), FILE_BYTES);
      shelf.start(new Keeping());
      AuditLane.copies(node, () -> timeMs, lane, lane, shelf, false).start();
      own = new Own(shelf, lane.loop());
    }
    return own;
  }

  private class Keeping implements Retention {
    @Override
    public boolean packs() {
      return Feature.AUDIT_COLUMNS.isOnAt(node.around.level().get());
    }

    @Override
    public boolean hasSegments() {
      return true;
    }

    @Override
    public boolean mayDelete(Extent file, int newerFiles) {
      return released.test(file);
    }
  }
}
