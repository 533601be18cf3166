package latchkey.tacacs;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import latchkey.linux.Host;
import latchkey.linux.Quota;
import latchkey.tacacs.Senders.Sender;
import org.jspecify.annotations.Nullable;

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
  private final Senders senders = new Senders();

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

  /** Counts a connection of a known sender's, and otherwise gives null. */
  private @Nullable Sender hold(Host host) {
    Sender known = senders.holdIfKnown(host);
    Client last = known == null ? null : known.client;
    if (last != null && last.isCurrent()) {
      return known;
    }
    InetAddress address = known == null ? host.address() : known.address;
    Client client = clients.at(address);
    if (client == null && !clients.isBalancer(address) && clients.formerKeysAt(address).isEmpty()) {
      if (known != null) {
        known.client = null;
        known.release();
      }
      clients.complain(address, "no device has this address");
      return null;
    }
    Sender sender = known == null ? senders.hold(host) : known;
    sender.client = client;
    return sender;
  }

  private boolean isOverALimit(Sender sender) {
    if (sender.connections() > maxOfOne && !clients.isBalancer(sender.address)) {
      return true;
    }
    int most = quota.most();
    return booked.get() > most && tallies.stream().mapToInt(it -> it.open.get()).sum() > most;
  }

  /** One thread's connections. Only that thread may call it. */
  final class Tally {
    private final AtomicInteger open = new AtomicInteger();
    private int room;

    /** Counts a new connection until {@link #release}. Null if the connection must be closed. */
    @Nullable Sender admit(Host host) {
      Sender sender = hold(host);
      if (sender == null) {
        return null;
      }
      takeOver();
      if (isOverALimit(sender)) {
        release(sender);
        clients.complain(sender.address, "too many connections");
        return null;
      }
      return sender;
    }

    void release(Sender sender) {
      sender.release();
      giveUp();
    }

    /** Counts a connection that another thread has given up. Nobody did while it was on its way. */
    void takeOver() {
      if (open.incrementAndGet() > room) {
        book(block);
      }
    }

    void giveUp() {
      if (room - open.decrementAndGet() >= 2 * block - 1) {
        book(-block);
      }
    }

    /** For when the thread ends, and its connections with it. */
    void releaseAll() {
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
