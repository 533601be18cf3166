package latchkey.server.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import latchkey.model.Standing;
import latchkey.runtime.Series;
import latchkey.server.Broker;
import latchkey.server.signin.Identities;
import latchkey.wire.Level;

/** The series that are read from a broker. A scrape itself never asks another process. */
public final class BrokerMetrics {
  private BrokerMetrics() {}

  public static void register(
      PrometheusRegistry metrics, Broker broker, CountingAudit audit, String region) {
    Series.counted(
        metrics,
        "latchkey_authorizations_total",
        "Requests for a shell or a command.",
        counter -> {
          counter.call((double) broker.authorizer().permits(), "ok");
          audit.denials.forEach((outcome, count) -> counter.call(count.doubleValue(), outcome));
        },
        "outcome");
    Series.gauge(
        metrics,
        "latchkey_level_committed",
        "The feature level that this server knows to be committed.",
        () -> broker.view().level());
    Series.gauge(
        metrics,
        "latchkey_level_supported",
        "The newest feature level that this server supports.",
        () -> Level.NEWEST);
    Series.gauges(
        metrics,
        "latchkey_backlog_seconds",
        "How long work stands in line. New work is held back from 0.25.",
        gauge -> {
          gauge.call(broker.pressure().ownMs() / 1000.0, "server");
          gauge.call(broker.pressure().regionMs() / 1000.0, "region");
        },
        "of");
    Series.gauge(
        metrics,
        "latchkey_local_locks",
        "Local locks that this server enforces, and the directory has not saved.",
        () -> broker.localLocking().here().all().size());
    registerEmergencies(metrics, broker.identities(), region);
    registerLease(metrics, broker, region);
  }

  private static void registerEmergencies(
      PrometheusRegistry metrics, Identities identities, String region) {
    Series.counted(
        metrics,
        "latchkey_emergency_sign_ins_total",
        "Attempts to sign in by SSH key.",
        counter -> {
          counter.call(identities.emergencySignIns().given.doubleValue(), region, "ok");
          counter.call(identities.emergencySignIns().refused.doubleValue(), region, "refused");
        },
        "region",
        "outcome");
    Series.counted(
        metrics,
        "latchkey_extension_requests_total",
        "Requests to keep emergency grants working past the ceiling.",
        counter -> {
          counter.call(identities.extensions().waiting.doubleValue(), region, "waiting");
          counter.call(identities.extensions().extended.doubleValue(), region, "extended");
        },
        "region",
        "state");
    Series.gauges(
        metrics,
        "latchkey_extension_left_seconds",
        "What is left of the extension that this server knows of.",
        gauge -> gauge.call(identities.extensions().leftMs() / 1000.0, region),
        "region");
  }

  private static void registerLease(PrometheusRegistry metrics, Broker broker, String region) {
    Series.gauges(
        metrics,
        "latchkey_state",
        "1 for the state that this server is in.",
        gauge -> {
          Standing present = broker.status().standing();
          for (Standing state : Standing.values()) {
            gauge.call(state == present ? 1 : 0, region, state.label());
          }
        },
        "region",
        "state");
    Series.gauge(
        metrics,
        "latchkey_mark_index",
        "The directory index that this server enforces.",
        () -> (double) broker.status().markIndex());
    Series.gauge(
        metrics,
        "latchkey_lease_left_seconds",
        "How long this server may serve without hearing from its witness.",
        () -> Math.max(0, broker.leaseLeftMs()) / 1000.0);
    Series.gauges(
        metrics,
        "latchkey_confirmation_age_seconds",
        "Time since this region last heard a directory majority.",
        gauge -> gauge.call(broker.status().confirmationAgeMs() / 1000.0, region),
        "region");
    Series.gauges(
        metrics,
        "latchkey_staleness_ceiling_seconds",
        "The confirmation age at which this region refuses.",
        gauge -> gauge.call((double) broker.settings().stalenessCeiling().toSeconds(), region),
        "region");
  }
}
