package latchkey.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import latchkey.audit.Copies;
import latchkey.audit.Extent;
import latchkey.audit.Health;
import latchkey.audit.HolderService;
import latchkey.audit.disk.Holds;
import latchkey.audit.disk.Retention;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Space;
import latchkey.link.LinkListener;
import latchkey.server.audit.AuditWriter;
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
    AuditLane lane = AuditLane.open(node, "audit-copies");
    Shelf shelf = node.own(new Shelf(dir, FILE_BYTES, Space::of));
    Copies copies = lane.copiesOf(shelf);
    var holds = new Holds(dir);
    shelf.start(
        new Retention() {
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
    listener.serveAudit(lane.loop(), new HolderService(region, shelf, leads, holds::tell));
  }

  private synchronized Shelf own() {
    if (own == null) {
      AuditLane lane = AuditLane.open(node, "audit-own");
      own = node.own(new Shelf(node.config.auditDir(), FILE_BYTES, Space::of));
      own.start(
          new Retention() {
            @Override
            public boolean compresses() {
              return lane.hasCopies();
            }
          });
      lane.copiesOf(own).start();
    }
    return own;
  }
}
