package latchkey.server.device;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import latchkey.server.Broker;
import latchkey.server.metrics.RequestMetrics;

/** What all the devices that are served on one port share. */
record Port(
    Broker broker,
    RequestMetrics metrics,
    Replies replies,
    Map<String, UpstreamServers> upstreams,
    Editions editions,
    Shells shells,
    Map<Executor, Clerk> clerks,
    Symptoms symptoms) {
  Port(Broker broker, RequestMetrics metrics) {
    this(
        broker,
        metrics,
        new Replies(broker.settings().loginLifetime()),
        new ConcurrentHashMap<>(),
        new Editions(),
        new Shells(),
        new ConcurrentHashMap<>(),
        new Symptoms(broker.audit()));
  }

  Clerk clerkOn(Executor thread) {
    Clerk known = clerks.get(thread);
    return known != null
        ? known
        : clerks.computeIfAbsent(
            thread, _ -> new Clerk(broker.audit().recorder(thread), metrics.accounting));
  }

  UpstreamServers serversOf(String upstream) {
    return upstreams.computeIfAbsent(upstream, _ -> new UpstreamServers());
  }
}
