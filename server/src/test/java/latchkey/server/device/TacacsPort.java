package latchkey.server.device;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import latchkey.server.Broker;
import latchkey.server.metrics.RequestMetrics;
import latchkey.tacacs.Clients;

/** Lets a test in another package reach what a TACACS+ listener calls, with no socket. */
public final class TacacsPort {
  private TacacsPort() {}

  public static Clients of(Broker broker) {
    return new Inventory.OverTacacs(
        broker, new RequestMetrics(new PrometheusRegistry()), _ -> false);
  }
}
