package latchkey.tacacs;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one thread's connections hold between turns. One device may take all that is
 * allowed, but only until another wants some.
 */
final class Holdings<C> {
  private record Held(InetAddress device, long bytes) {}

  private static final class Share<C> {
    final SequencedSet<C> connections = new LinkedHashSet<>();
    long bytes;
  }

  private final long maxBytes;
  private final Map<C, Held> byConnection = new HashMap<>();
  private final Map<InetAddress, Share<C>> byDevice = new HashMap<>();
  private long totalBytes;

  Holdings(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Notes what a connection holds now, which is 0 once it is closed. */
  void set(C connection, InetAddress device, long bytes) {
    Held before = byConnection.remove(connection);
    if (before != null) {
      Share<C> share = count(before.device(), -before.bytes());
      share.connections.remove(connection);
      if (share.connections.isEmpty()) {
        byDevice.remove(before.device());
      }
    }
    if (bytes > 0) {
      byConnection.put(connection, new Held(device, bytes));
      count(device, bytes).connections.add(connection);
    }
  }

  /** While too much is held, the connection to close: the stillest of the device that has most. */
  @Nullable C surplus() {
    return totalBytes <= maxBytes
        ? null
        : Collections.max(byDevice.values(), Comparator.comparingLong(share -> share.bytes))
            .connections
            .getFirst();
  }

  private Share<C> count(InetAddress device, long bytes) {
    Share<C> share = byDevice.computeIfAbsent(device, _ -> new Share<>());
    share.bytes += bytes;
    totalBytes += bytes;
    return share;
  }
}
