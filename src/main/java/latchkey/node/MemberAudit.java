package latchkey.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import latchkey.audit.Channel;
import latchkey.audit.Copies;
import latchkey.audit.Extent;
import latchkey.audit.Health;
import latchkey.audit.HolderService;
import latchkey.audit.disk.Holds;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Space;
import latchkey.link.LinkListener;
import latchkey.link.NettyLoop;
import latchkey.server.audit.AuditWriter;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** A member's part in the audit log: its own few records and, in a store, copies of others'. */
final class MemberAudit {
  private static final long FILE_BYTES = 128 << 20;

  private final Node node;
  private @Nullable Shelf own;

  /** Records of its own from earlier runs are offered to the region's store members again. */
  MemberAudit(Node node) {
    this.node = node;
    if (Files.exists(node.config.auditDir().resolve(Shelf.LIVE_FILE))) {
      own();
    }
  }

  /** Returns once the record is on disk. A step that cannot be audited does not happen. */
  void record(String event, String operator, String what) {
    try (var writer = new AuditWriter(node.id(), own()::keep, () -> Health.Room.OK, null)) {
      writer.recordVital(event, "operator", operator, "detail", what).join();
    } catch (IOException | CompletionException e) {
      String why =
          "cannot write the audit log in " + node.config.auditDir() + ": " + e.getMessage();
      throw new UncheckedIOException(new IOException(why, e));
    }
  }

  /** A folder that cannot be used is logged, and stops nothing else that the member does. */
  void holdCopies(LinkListener listener, BooleanSupplier leads) {
    Path dir = node.config.auditDir().resolve("copies");
    Channel lane = AuditLane.open(node, "audit-watch");
    Shelf shelf = node.own(new Shelf(dir, FILE_BYTES, Space::of));
    Copies copies = AuditLane.copies(node, lane, lane, shelf, true);
    var holds = new Holds(dir, copies.claims());
    shelf.start(
        new Retention() {
          @Override
          public boolean hasSegments() {
            return lane.has(Feature.AUDIT_SEGMENTS);
          }

          @Override
          public boolean sorts() {
            return hasSegments();
          }

          @Override
          public void prepare() throws IOException {
            holds.save(lane.loop().monotonicMs());
          }

          @Override
          public boolean mayDelete(Extent file, int newerFiles) {
            return copies.isExpired(file) && holds.releases(file.ranges());
          }
        });
    copies.start();
    String region = node.config.identity().region();
    long firstBaseId = new SecureRandom().nextLong(1, Long.MAX_VALUE / 2);
    listener.serveAudit(
        node.own(new NettyLoop("audit-copies")),
        new HolderService(region, shelf, copies, leads, firstBaseId));
  }

  private synchronized Shelf own() {
    if (own == null) {
      Channel lane = AuditLane.open(node, "audit-own");
      own = node.own(new Shelf(node.config.auditDir(), FILE_BYTES, Space::of));
      own.start(
          new Retention() {
            @Override
            public boolean compresses() {
              return lane.has(Feature.AUDIT_COPIES);
            }
          });
      AuditLane.copies(node, lane, lane, own, false).start();
    }
    return own;
  }
}
