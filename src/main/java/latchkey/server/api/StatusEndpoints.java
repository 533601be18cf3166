package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.api.Json;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.runtime.Metrics;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;

/** What operators, load balancers and Prometheus ask. */
final class StatusEndpoints {
  private final Broker broker;
  private final String processId;
  private final Metrics metrics;

  StatusEndpoints(Broker broker, String processId, Metrics metrics) {
    this.broker = broker;
    this.processId = processId;
    this.metrics = metrics;
    for (Standing state : Standing.values()) {
      metrics.gauge(
          "latchkey_state",
          "1 for the state that this server is in.",
          () -> broker.status().standing() == state ? 1 : 0,
          "state",
          state.label());
    }
    metrics.gauge(
        "latchkey_mark_index",
        "The directory index that this server enforces.",
        () -> broker.status().markIndex());
    metrics.gauge(
        "latchkey_confirmation_age_seconds",
        "Time since this region last heard a directory majority.",
        () -> broker.status().confirmationAgeMs() / 1000.0);
    metrics.gauge(
        "latchkey_staleness_ceiling_seconds",
        "The confirmation age at which this region refuses.",
        () -> broker.settings().stalenessCeiling().toSeconds());
  }

  List<Endpoint> all() {
    return List.of(
        Endpoint.get("/v1/status", _ -> completedFuture(status())),
        Endpoint.get("/v1/cluster", this::cluster),
        Endpoint.get("/healthz", _ -> completedFuture(Reply.text("alive\n"))),
        Endpoint.get("/readyz", _ -> completedFuture(readiness())),
        Endpoint.get("/metrics", _ -> completedFuture(Reply.text(metrics.scrape()))));
  }

  private Reply status() {
    Broker.Status status = broker.status();
    return Reply.json(
        StreamedJson.object(
            json -> {
              json.writeStringProperty("state", status.standing().label());
              json.writeNumberProperty("mark_index", status.markIndex());
              json.writeNumberProperty("confirmation_age_ms", status.confirmationAgeMs());
            }));
  }

  private Reply readiness() {
    Standing standing = broker.status().standing();
    if (!standing.serves()) {
      throw new Refused(standing.refusal());
    }
    return Reply.text(standing.label() + "\n");
  }

  /** The reply is made off the loop, since it may be the first use of data binding. */
  private CompletableFuture<Reply> cluster(Call call) {
    broker.signIns().authenticate(call.bearer());
    return broker
        .survey()
        .thenApplyAsync(
            survey ->
                Reply.json(
                    Json.write(
                        new ClusterPicture(broker.layout(), broker.settings(), survey)
                            .seenFrom(processId))));
  }
}
