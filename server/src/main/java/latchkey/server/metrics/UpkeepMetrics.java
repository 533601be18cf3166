package latchkey.server.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import latchkey.link.Upkeep;
import latchkey.runtime.Series;

/** The names and certificates of a server, and of its region's members. */
public final class UpkeepMetrics {
  private final String server;
  private final Supplier<Upkeep> own;
  private final Map<String, Upkeep> members = new ConcurrentHashMap<>();

  public UpkeepMetrics(PrometheusRegistry metrics, String server, Supplier<Upkeep> own) {
    this.server = server;
    this.own = own;
    Series.gauges(
        metrics,
        "latchkey_unresolved_names",
        "The host names that a process failed to look up when it last tried.",
        gauge -> forEach((id, it) -> gauge.call(it.unresolved().size(), id)),
        "process");
    Series.gauges(
        metrics,
        "latchkey_certificate_expiry_timestamp_seconds",
        "When the first of a process's certificates expires.",
        gauge -> forEach((id, it) -> gauge.call(Unit.millisToSeconds(it.expiry().atMs()), id)),
        "process");
    Series.gauges(
        metrics,
        "latchkey_audit_damaged_files",
        "The audit files that a process has found damaged, and that are still in its folder.",
        gauge -> forEach((id, it) -> gauge.call(it.damagedAuditFiles(), id)),
        "process");
  }

  void heard(String member, Upkeep upkeep) {
    members.put(member, upkeep);
  }

  void keepOnly(List<String> watched) {
    members.keySet().retainAll(watched);
  }

  private void forEach(BiConsumer<String, Upkeep> action) {
    action.accept(server, own.get());
    members.forEach(action);
  }
}
