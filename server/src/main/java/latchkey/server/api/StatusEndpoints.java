package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Holding;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.runtime.Series;
import latchkey.server.Broker;
import latchkey.server.Survey;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;
import latchkey.wire.Feature;

/** What operators, load balancers and Prometheus ask. */
record StatusEndpoints(
    Broker broker, ClusterSearch auditSearch, String processId, PrometheusRegistry metrics) {
  List<Endpoint> all() {
    return List.of(
        Endpoint.get("/v1/status", _ -> completedFuture(status())),
        Endpoint.get("/v1/cluster", this::cluster),
        Endpoint.get("/healthz", _ -> completedFuture(Reply.text("alive\n"))),
        Endpoint.get("/readyz", _ -> completedFuture(readiness())),
        Endpoint.get("/metrics", _ -> completedFuture(Reply.text(Series.scrape(metrics)))));
  }

  private Reply status() {
    Broker.Status status = broker.status();
    return Reply.json(
        StreamedJson.object(
            json -> {
              json.writeStringProperty("state", status.standing().label());
              json.writeNumberProperty("mark_index", status.markIndex());
              json.writeNumberProperty("confirmation_age_ms", status.confirmationAgeMs());
              json.writeStringProperty("audit_room", broker.audit().room().label());
              json.writeStringProperty("region", broker.region());
            }));
  }

  private Reply readiness() {
    Standing standing = broker.status().standing();
    if (!standing.serves()) {
      throw new Refused(standing.refusal());
    }
    return Reply.text(standing.label() + "\n");
  }

  private CompletableFuture<Reply> cluster(Call call) {
    return broker
        .bearers()
        .judge(call.bearer())
        .thenCompose(_ -> broker.survey().thenCombineAsync(holders(), this::picture));
  }

  private Reply picture(Survey survey, Map<String, Holding> holders) {
    return Bodies.reply(
        new ClusterPicture(
                broker.layout(),
                broker.settings(),
                broker.view().level(),
                survey,
                holders,
                broker.timeMs())
            .seenFrom(processId, broker.region(), broker.audit().room()));
  }

  private CompletableFuture<Map<String, Holding>> holders() {
    return Feature.AUDIT_COPIES.isOnAt(broker.view().level())
        ? auditSearch.holders()
        : completedFuture(Map.of());
  }
}
