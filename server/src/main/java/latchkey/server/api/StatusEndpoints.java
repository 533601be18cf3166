package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.api.ClusterReply;
import latchkey.api.Reach;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Holding;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.policy.Need;
import latchkey.runtime.Series;
import latchkey.server.Broker;
import latchkey.server.admin.Survey;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.Reply;
import latchkey.server.api.http.StreamedJson;

/** What operators, load balancers and Prometheus ask. */
record StatusEndpoints(
    Broker broker, ClusterSearch auditSearch, String processId, PrometheusRegistry metrics) {
  List<Endpoint> all() {
    var shortSecrets = new ShortSecrets(broker.settings().shortestDeviceSecret());
    return List.of(
        Endpoint.get("/v1/status", _ -> completedFuture(status())),
        Endpoint.get("/v1/cluster", call -> cluster(call, shortSecrets).thenApply(Bodies::reply)),
        Endpoint.get("/console/reach", this::reach),
        Endpoint.get("/healthz", _ -> completedFuture(Reply.text("alive\n"))),
        Endpoint.get("/readyz", _ -> completedFuture(readiness())),
        Endpoint.get("/metrics", _ -> completedFuture(Reply.text(Series.scrape(metrics)))));
  }

  private Reply status() {
    Broker.Status status = broker.statusOfItsView();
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
      throw new Refused(broker.awaitsTheUpgrade() ? Refusal.UPGRADE_DUE : standing.refusal());
    }
    if (broker.spreading().standsAside()) {
      throw new Refused(Refusal.OVERLOADED);
    }
    return Reply.text(standing.label() + "\n");
  }

  /** What {@code latchkey revoke} says of each region. */
  private CompletableFuture<Reply> reach(Call call) {
    String given = String.join(",", call.query().getOrDefault("index", List.of()));
    if (!given.matches("[0-9]{1,18}")) {
      throw Refused.invalid("'index' is that of a saved mark.");
    }
    return cluster(call)
        .thenApply(
            cluster ->
                Bodies.reply(
                    cluster.regions().stream()
                        .map(region -> Reach.of(region, Long.parseLong(given)))
                        .map(it -> Map.of("state", it.state(), "text", it.sentence()))
                        .toList()));
  }

  /** Only on request, since a server's first count would delay the answer to a revocation. */
  private CompletableFuture<ClusterReply> cluster(Call call, ShortSecrets shortSecrets) {
    return call.query().getOrDefault("count", List.of()).contains("short_secrets")
        ? cluster(call)
            .thenApplyAsync(
                it -> it.withSecrets(shortSecrets.in(broker.view().estate()), expiringFor(call)))
        : cluster(call);
  }

  /** Call it once the caller has been judged. */
  private List<ClusterReply.Expiry> expiringFor(Call call) {
    return SignIn.verify(call.bearer(), broker.keyring())
            .filter(by -> broker.knowledge().authorityOf(by).meets(Need.READ))
            .isPresent()
        ? ExpiringKeys.in(broker.view(), broker.timeMs())
        : List.of();
  }

  private CompletableFuture<ClusterReply> cluster(Call call) {
    return broker
        .bearers()
        .judgeEitherKind(call.bearer())
        .thenCompose(_ -> broker.survey().thenCombineAsync(auditSearch.holders(), this::picture));
  }

  private ClusterReply picture(Survey survey, Map<String, Holding> holders) {
    return new ClusterPicture(
            broker.layout(),
            broker.settings(),
            broker.view().level(),
            survey,
            holders,
            broker.timeMs())
        .seenFrom(processId, broker.region(), broker.audit().room());
  }
}
