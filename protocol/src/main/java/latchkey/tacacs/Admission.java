package latchkey.tacacs;

import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import latchkey.linux.Quota;

/**
 * Decides which connections to keep. Only known senders get one (RFC 8907 §10.5.2), and no device
 * can take more than its share of them. Safe for any thread.
 */
final class Admission {
  private final Clients clients;
  private final Quota quota;
  private final int maxOfOne;
  private final Map<InetAddress, Integer> bySender = new ConcurrentHashMap<>(4096);
  private final AtomicInteger total = new AtomicInteger();

  Admission(Clients clients, Quota quota, int maxOfOne) {
    this.clients = clients;
    this.quota = quota;
    this.maxOfOne = maxOfOne;
  }

  /** Counts a new connection, unless it must be closed. {@link #release} follows a true. */
  boolean admit(InetAddress sender) {
    if (clients.at(sender) == null && !clients.isBalancer(sender)) {
      clients.complain(sender, "no device has this address");
      return false;
    }
    int all = total.incrementAndGet();
    quota.add(1);
    int ofSender = bySender.merge(sender, 1, Integer::sum);
    if (all > quota.most() || (ofSender > maxOfOne && !clients.isBalancer(sender))) {
      release(sender);
      clients.complain(sender, "too many connections");
      return false;
    }
    return true;
  }

  void release(InetAddress sender) {
    total.decrementAndGet();
    quota.add(-1);
    bySender.computeIfPresent(sender, (_, open) -> open == 1 ? null : open - 1);
  }
}
