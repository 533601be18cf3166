package latchkey.server.api;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import latchkey.audit.ClusterSearch;
import latchkey.linux.Capacity;
import latchkey.server.Broker;
import latchkey.server.api.http.Endpoint;
import latchkey.server.api.http.HttpsListener;
import latchkey.server.api.http.Limits;
import latchkey.server.api.http.ServerTls;
import latchkey.server.metrics.RequestMetrics;
import latchkey.server.signin.IdentityProvider;
import org.jspecify.annotations.Nullable;

/** A server's HTTPS API. {@code docs/openapi.yaml} describes it. */
public final class ApiServer implements AutoCloseable {
  private final ChangeEndpoints changes;
  private final ReadEndpoints reads;
  private final HttpsListener listener;

  private ApiServer(ChangeEndpoints changes, ReadEndpoints reads, HttpsListener listener) {
    this.changes = changes;
    this.reads = reads;
    this.listener = listener;
  }

  /** Listens at once. Until the broker has a lease, the API says so. */
  public static ApiServer start(
      InetSocketAddress address,
      ServerTls tls,
      Broker broker,
      ClusterSearch auditSearch,
      Optional<IdentityProvider> provider,
      String cluster,
      String processId,
      PrometheusRegistry metrics,
      RequestMetrics requests)
      throws IOException {
    var changes = new ChangeEndpoints(broker, auditSearch);
    var reads = new ReadEndpoints(broker, auditSearch);
    var endpoints = new ArrayList<Endpoint>(changes.all());
    endpoints.addAll(reads.all());
    endpoints.addAll(new EnrolmentEndpoints(broker).all());
    var sso =
        new SsoEndpoints(
            provider.map(it -> broker.identities().singleSignOn(it, ForkJoinPool.commonPool())));
    endpoints.addAll(sso.all());
    endpoints.addAll(new CredentialEndpoints(broker, sso).all());
    endpoints.addAll(new EmergencyEndpoints(broker).all());
    endpoints.addAll(new LoginEndpoints(broker).all());
    endpoints.addAll(new AuditEndpoints(broker, auditSearch).all());
    endpoints.addAll(new PolicyEndpoints(broker).all());
    endpoints.addAll(new BackupEndpoints(broker, cluster).all());
    endpoints.addAll(new NameEndpoints(broker).all());
    endpoints.addAll(new UpgradeEndpoints(broker).all());
    endpoints.addAll(new GrowthEndpoints(broker).all());
    endpoints.addAll(new DrainEndpoints(broker).all());
    endpoints.addAll(new StatusEndpoints(broker, auditSearch, processId, metrics).all());
    endpoints.addAll(new ConsoleEndpoints(provider.isPresent()).all());
    endpoints.addAll(new ConsoleLookUps(broker).all());
    var waits = Map.of("/v1/tokens", requests.mint, "/v1/marks", requests.mark);
    endpoints.replaceAll(each -> UpgradeEndpoints.closedUntilTheUpgrade(each, broker));
    endpoints.replaceAll(each -> timed(each, waits.get(each.path())));
    return new ApiServer(
        changes,
        reads,
        new HttpsListener(
            address,
            tls,
            endpoints,
            Limits.of(Capacity.ofThisProcess().https()),
            broker.pressure()::throttle,
            metrics));
  }

  private static Endpoint timed(Endpoint endpoint, RequestMetrics.@Nullable Wait wait) {
    return wait == null
        ? endpoint
        : new Endpoint(
            endpoint.method(),
            endpoint.path(),
            endpoint.bodyLimit(),
            call -> wait.time(() -> endpoint.answer().apply(call)));
  }

  @Override
  public void close() {
    listener.close();
    changes.close();
    reads.close();
  }
}
