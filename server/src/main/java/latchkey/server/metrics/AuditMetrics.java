package latchkey.server.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.audit.Health;
import latchkey.runtime.Loop;
import latchkey.runtime.Series;
import latchkey.server.audit.AuditWriter;

/** How well the audit log is doing. */
public final class AuditMetrics {
  private static final long READING_PERIOD_MS = 5000;

  private AuditMetrics() {}

  public static void register(
      PrometheusRegistry metrics, AuditWriter writer, Supplier<Health> health, Loop loop) {
    Series.counted(
        metrics,
        "latchkey_audit_unrecorded_total",
        "Events whose records may be missing, for want of room or of working disks.",
        counter -> counter.call((double) writer.unrecorded()));
    Series.counted(
        metrics,
        "latchkey_audit_suppressed_total",
        "Requests without a credential that were counted and not recorded.",
        counter -> counter.call((double) writer.suppressed()));
    Series.gauge(
        metrics,
        "latchkey_audit_full",
        "1 while the region has too little room for records, and so refuses new work.",
        () -> health.get().room() == Health.Room.FULL ? 1 : 0);
    Series.gauge(
        metrics,
        "latchkey_audit_low",
        "1 while some disk of the region's audit log is full or nearly so.",
        () -> health.get().room() == Health.Room.OK ? 0 : 1);
    Series.gauge(
        metrics,
        "latchkey_audit_own_disk_bad",
        "1 while this server's own audit disk is full, failing or slow.",
        () -> health.get().ownDiskIsBad() ? 1 : 0);
    Series.gauge(
        metrics,
        "latchkey_audit_copies_owed",
        "This server's records that no store member holds, and its region's that only one holds.",
        () -> (double) health.get().owed());
    registerRoom(metrics, () -> health.get().roomBytes(), loop);
  }

  private static void registerRoom(
      PrometheusRegistry metrics, Supplier<Map<String, Long>> rooms, Loop loop) {
    Map<String, RoomForecast> forecasts = new ConcurrentHashMap<>();
    Function<String, RoomForecast> forecastOf =
        id -> forecasts.computeIfAbsent(id, _ -> new RoomForecast());
    loop.every(
        READING_PERIOD_MS,
        () ->
            rooms
                .get()
                .forEach((id, bytes) -> forecastOf.apply(id).add(loop.monotonicMs(), bytes)));
    Series.gauges(
        metrics,
        "latchkey_audit_room_bytes",
        "Free space above the reserve on each disk that this server's records go to.",
        gauge -> rooms.get().forEach((id, bytes) -> gauge.call(bytes.doubleValue(), id)),
        "process");
    Series.gauges(
        metrics,
        "latchkey_audit_until_full_seconds",
        "Time until that space is gone, if it goes on shrinking as in the last hour.",
        gauge ->
            rooms.get().keySet().forEach(id -> gauge.call(forecastOf.apply(id).secondsLeft(), id)),
        "process");
  }
}
