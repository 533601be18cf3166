package latchkey.server.device;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.server.Broker;
import latchkey.server.metrics.RequestMetrics;

/** What all the devices that are served on one port share. */
record Port(
    Broker broker,
    RequestMetrics metrics,
    Replies replies,
    Map<String, UpstreamServers> upstreams) {
  Port(Broker broker, RequestMetrics metrics) {
    this(
        broker, metrics, new Replies(broker.settings().loginLifetime()), new ConcurrentHashMap<>());
  }

  UpstreamServers serversOf(String upstream) {
    return upstreams.computeIfAbsent(upstream, _ -> new UpstreamServers());
  }
}
