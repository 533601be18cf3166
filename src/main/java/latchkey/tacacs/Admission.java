package latchkey.tacacs;

import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which connections to keep. Only known senders get one (RFC 8907 §10.5.2), and no device
 * can take more than its share of them. Safe for any thread.
 */
final class Admission {
  private final Clients clients;
  private final int maxConnections;
  private final int maxOfOne;
  private final Map<InetAddress, Integer> bySender = new ConcurrentHashMap<>(4096);
  private final AtomicInteger total = new AtomicInteger();

  Admission(Clients clients, int maxConnections, int maxOfOne) {
    this.clients = clients;
    this.maxConnections = maxConnections;
    this.maxOfOne = maxOfOne;
  }

  /** Counts a new connection, unless it must be closed. {@link #release} follows a true. */
  boolean admit(InetAddress sender) {
    if (clients.at(sender) == null && !clients.isBalancer(sender)) {
      clients.complain(sender, "no device has this address");
      return false;
    }
    int all = total.incrementAndGet();
    int ofSender = bySender.merge(sender, 1, Integer::sum);
    if (all > maxConnections || (ofSender > maxOfOne && !clients.isBalancer(sender))) {
      release(sender);
      clients.complain(sender, "too many connections");
      return false;
    }
    return true;
  }

  void release(InetAddress sender) {
    total.decrementAndGet();
    bySender.computeIfPresent(sender, (_, open) -> open == 1 ? null : open - 1);
  }
}
