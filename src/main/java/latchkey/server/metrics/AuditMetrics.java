package latchkey.server.metrics;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.audit.Health;
import latchkey.runtime.Metrics;
import latchkey.server.audit.AuditWriter;

/** How well the audit log is doing. */
public final class AuditMetrics {
  private AuditMetrics() {}

  /** {@code members} are the store members of the server's region. */
  public static void register(
      Metrics metrics,
      AuditWriter writer,
      Supplier<Health> health,
      String server,
      List<String> members) {
    metrics.counter(
        "latchkey_audit_unrecorded_total",
        "Events whose records may be missing, for want of room or of working disks.",
        writer::unrecorded);
    metrics.counter(
        "latchkey_audit_suppressed_total",
        "Requests without a credential that were counted and not recorded.",
        writer::suppressed);
    metrics.gauge(
        "latchkey_audit_full",
        "1 while the region has too little room for records, and so refuses new work.",
        () -> health.get().room() == Health.Room.FULL ? 1 : 0);
    metrics.gauge(
        "latchkey_audit_low",
        "1 while some disk of the region's audit log is full or nearly so.",
        () -> health.get().room() == Health.Room.OK ? 0 : 1);
    metrics.gauge(
        "latchkey_audit_own_disk_bad",
        "1 while this server's own audit disk is full, failing or slow.",
        () -> health.get().ownDiskIsBad() ? 1 : 0);
    metrics.gauge(
        "latchkey_audit_copies_owed",
        "This server's records that no store member is known to hold.",
        () -> health.get().owed());
    for (String id : Stream.concat(Stream.of(server), members.stream()).toList()) {
      metrics.gauge(
          "latchkey_audit_room_bytes",
          "Free space above the reserve on each disk that this server's records go to.",
          () ->
              health.get().roomBytes().containsKey(id)
                  ? health.get().roomBytes().get(id)
                  : Double.NaN,
          "process",
          id);
    }
  }
}
