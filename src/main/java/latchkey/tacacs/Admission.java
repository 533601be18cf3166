package latchkey.tacacs;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which connections to keep. Only known senders get one (RFC 8907 §10.5.2), and no device
 * can take more than a quarter of them. Safe for any thread.
 */
final class Admission {
  private final Clients clients;
  private final int maxConnections;
  private final Map<InetAddress, Integer> bySender = new HashMap<>();
  private int total;

  Admission(Clients clients, int maxConnections) {
    this.clients = clients;
    this.maxConnections = maxConnections;
  }

  /** Counts a new connection, unless it must be closed. {@link #release} follows a true. */
  boolean admit(InetAddress sender) {
    boolean balancer = clients.isBalancer(sender);
    if (!balancer && clients.at(sender) == null) {
      clients.complain(sender, "no device has this address");
      return false;
    }
    if (!count(sender, balancer ? maxConnections : Math.ceilDiv(maxConnections, 4))) {
      clients.complain(sender, "too many connections");
      return false;
    }
    return true;
  }

  synchronized void release(InetAddress sender) {
    total--;
    bySender.computeIfPresent(sender, (_, open) -> open == 1 ? null : open - 1);
  }

  private synchronized boolean count(InetAddress sender, int maxOfSender) {
    if (total == maxConnections || bySender.getOrDefault(sender, 0) >= maxOfSender) {
      return false;
    }
    total++;
    bySender.merge(sender, 1, Integer::sum);
    return true;
  }
}
