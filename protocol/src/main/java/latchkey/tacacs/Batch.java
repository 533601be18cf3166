package latchkey.tacacs;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.linux.Ring;

/**
 * The sockets that one thread is about to serve. It reads them all, decides for all, and then
 * writes to all, because the kernel's code and ours push each other out of the CPU's caches.
 */
final class Batch implements AutoCloseable {
  /** The first reply waits for this many reads and decisions: about a tenth of a millisecond. */
  private static final int MAX_SOCKETS = Ring.ENTRIES;

  /** In a smaller batch, few replies could share a call, and a plain send costs less. */
  private static final int FEWEST_FOR_THE_RING = 8;

  private final List<DeviceSocket> sockets = new ArrayList<>(MAX_SOCKETS);
  private final Ring ring = new Ring();
  private final ByteBuffer[] spaces =
      Stream.generate(Batch::newSpace).limit(MAX_SOCKETS).toArray(ByteBuffer[]::new);

  /** Holds what a device usually sends at once. */
  static ByteBuffer newSpace() {
    return ByteBuffer.allocate(512);
  }

  /** At most once for each socket between two calls of {@link #serve}. */
  void add(DeviceSocket socket) {
    sockets.add(socket);
    if (sockets.size() == MAX_SOCKETS) {
      serve();
    }
  }

  void serve() {
    for (int i = 0; i < sockets.size(); i++) {
      sockets.get(i).read(spaces[i]);
    }
    for (int i = 0; i < sockets.size(); i++) {
      sockets.get(i).decide(spaces[i]);
    }
    if (sockets.size() >= FEWEST_FOR_THE_RING) {
      for (int i = 0; i < sockets.size(); i++) {
        sockets.get(i).addTo(ring);
      }
      ring.send();
    }
    for (int i = 0; i < sockets.size(); i++) {
      sockets.get(i).write();
    }
    sockets.clear();
  }

  @Override
  public void close() {
    ring.close();
  }
}
