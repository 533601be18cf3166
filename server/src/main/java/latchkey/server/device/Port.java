package latchkey.server.device;

import latchkey.server.Broker;
import latchkey.server.metrics.RequestMetrics;

/** What all the devices that are served on one port share. */
record Port(Broker broker, RequestMetrics metrics, Replies replies) {
  Port(Broker broker, RequestMetrics metrics) {
    this(broker, metrics, new Replies(broker.settings().loginLifetime()));
  }
}
