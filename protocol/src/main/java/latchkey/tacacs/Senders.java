package latchkey.tacacs;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceArray;
import latchkey.linux.Host;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that have been let in lately, and the connections of each. For any thread.
 *
 * <p>Few are in a CPU's caches when they connect. So this is one table with open addressing, and a
 * sender holds its own key and count: a look-up reads two cache lines, where a map's read five.
 */
final class Senders {
  /** From this many on, those with no connection are forgotten whenever the table is full. */
  static final int USUAL_MOST = 1 << 17;

  private static final int FIRST_SLOTS = 256;
  private static final int FORGOTTEN = -1;

  /** One address. */
  static final class Sender {
    private static final AtomicIntegerFieldUpdater<Sender> CONNECTIONS =
        AtomicIntegerFieldUpdater.newUpdater(Sender.class, "connections");

    final InetAddress address;
    private final long high;
    private final long low;
    private volatile int connections;

    /** The device that was last found there, which may no longer be current. */
    volatile @Nullable Client client;

    private Sender(Host host) {
      address = host.address();
      high = host.high();
      low = host.low();
    }

    int connections() {
      return connections;
    }

    void release() {
      CONNECTIONS.decrementAndGet(this);
    }

    private boolean hold() {
      return CONNECTIONS.getAndUpdate(this, it -> it == FORGOTTEN ? it : it + 1) != FORGOTTEN;
    }

    private boolean forgetIfIdle() {
      return CONNECTIONS.compareAndSet(this, 0, FORGOTTEN);
    }
  }

  /** At most half full. Only the holder of this object's lock changes it. */
  private volatile AtomicReferenceArray<@Nullable Sender> slots =
      new AtomicReferenceArray<>(FIRST_SLOTS);

  private int count;

  /** Counts one more connection, unless the address is not here. */
  @Nullable Sender holdIfKnown(Host host) {
    AtomicReferenceArray<@Nullable Sender> table = slots;
    for (int at = Host.hashOf(host.high(), host.low()); ; at++) {
      Sender sender = table.get(at & (table.length() - 1));
      if (sender == null) {
        return null;
      }
      if (sender.low == host.low() && sender.high == host.high()) {
        return sender.hold() ? sender : null;
      }
    }
  }

  /** Counts one more connection. */
  synchronized Sender hold(Host host) {
    Sender sender = holdIfKnown(host);
    if (sender == null) {
      if (2 * count >= slots.length()) {
        rebuild();
      }
      sender = new Sender(host);
      sender.hold();
      put(sender, slots);
      count++;
    }
    return sender;
  }

  private void rebuild() {
    var kept = new ArrayList<Sender>(count);
    for (int at = 0; at < slots.length(); at++) {
      Sender sender = slots.get(at);
      if (sender != null && !(count >= USUAL_MOST && sender.forgetIfIdle())) {
        kept.add(sender);
      }
    }
    count = kept.size();
    var table =
        new AtomicReferenceArray<@Nullable Sender>(
            Math.max(FIRST_SLOTS, 4 * Integer.highestOneBit(count + count / 2)));
    kept.forEach(sender -> put(sender, table));
    slots = table;
  }

  private static void put(Sender sender, AtomicReferenceArray<@Nullable Sender> table) {
    int at = Host.hashOf(sender.high, sender.low);
    while (!table.compareAndSet(at & (table.length() - 1), null, sender)) {
      at++;
    }
  }
}
