package latchkey.tacacs;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import latchkey.linux.Quota;

/**
 * Decides which connections to keep. Only known senders get one (RFC 8907 §10.5.2), and no device
 * can take more than its share of them.
 *
 * <p>Each thread counts its own connections, and books room for them in blocks. It looks at the
 * other threads' counts only when the bookings pass a limit, so they seldom write to shared memory.
 * Threads that reach a limit at the same moment may all refuse, but never pass it.
 */
final class Admission {
  private static final int LARGEST_BLOCK = 64;

  private final Clients clients;
  private final Quota quota;
  private final int maxOfOne;
  private final int block;
  private final List<Tally> tallies;

  /** At least the number of open connections. */
  private final AtomicInteger booked = new AtomicInteger();

  Admission(Clients clients, Quota quota, int maxOfOne, int threads) {
    this.clients = clients;
    this.quota = quota;
    this.maxOfOne = maxOfOne;
    // Room that is booked and unused is lost to HTTPS, so it stays under 4% of the quota.
    block = Math.clamp(quota.most() / (50L * threads), 1, LARGEST_BLOCK);
    tallies = Stream.generate(Tally::new).limit(threads).toList();
  }

  Tally ofThread(int thread) {
    return tallies.get(thread);
  }

  private boolean isOverALimit(InetAddress sender) {
    int most = quota.most();
    if (booked.get() <= Math.min(most, maxOfOne)) {
      return false;
    }
    int all = 0;
    int ofSender = 0;
    for (Tally tally : tallies) {
      all += tally.open.get();
      ofSender += tally.bySender.getOrDefault(sender, 0);
    }
    return all > most || (ofSender > maxOfOne && !clients.isBalancer(sender));
  }

  /** One thread's connections. Only that thread may call it. */
  final class Tally {
    private final Map<InetAddress, Integer> bySender = new ConcurrentHashMap<>();
    private final AtomicInteger open = new AtomicInteger();
    private int room;

    /** Counts a new connection, unless it must be closed. {@link #release} follows a true. */
    boolean admit(InetAddress sender) {
      if (clients.at(sender) == null
          && !clients.isBalancer(sender)
          && clients.formerKeysAt(sender).isEmpty()) {
        clients.complain(sender, "no device has this address");
        return false;
      }
      bySender.merge(sender, 1, Integer::sum);
      if (open.incrementAndGet() > room) {
        book(block);
      }
      if (isOverALimit(sender)) {
        release(sender);
        clients.complain(sender, "too many connections");
        return false;
      }
      return true;
    }

    void release(InetAddress sender) {
      bySender.computeIfPresent(sender, (_, count) -> count == 1 ? null : count - 1);
      if (room - open.decrementAndGet() >= 2 * block - 1) {
        book(-block);
      }
    }

    /** For when the thread ends, and its connections with it. */
    void releaseAll() {
      bySender.clear();
      open.set(0);
      book(-room);
    }

    private void book(int connections) {
      room += connections;
      booked.addAndGet(connections);
      quota.add(connections);
    }
  }
}
