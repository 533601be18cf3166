package latchkey.lab.wan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Relays connections between regions on loopback, with a delay and with cuts. */
public final class Wan implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final Duration ACCEPT_PAUSE = Duration.ofMillis(50);

  private final Duration oneWayDelay;
  private final Map<Direction, Gate> gates = new ConcurrentHashMap<>();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();

  /** What one region dials in order to reach a port in another. */
  public record Route(String from, int port, String to, int targetPort) {}

  public Wan(Duration roundTrip) {
    oneWayDelay = roundTrip.dividedBy(2);
  }

  /** Returns the port, which the system picks if the route gives 0. */
  public int open(Route route) throws IOException {
    var listener = new ServerSocket(route.port(), BACKLOG, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    var target = new InetSocketAddress(InetAddress.getLoopbackAddress(), route.targetPort());
    Gate out = gate(new Direction(route.from(), route.to()));
    Gate back = gate(new Direction(route.to(), route.from()));
    Thread.startVirtualThread(
        () -> {
          while (!listener.isClosed()) {
            try {
              new Connection(listener.accept(), target, out, back, oneWayDelay).start();
            } catch (IOException e) {
              // Closed, or out of descriptors for now: a dialler sees only a slow network.
              LockSupport.parkNanos(ACCEPT_PAUSE.toNanos());
            }
          }
        });
    return listener.getLocalPort();
  }

  /** Replaces the cuts. Once this returns, nothing more is let through in a cut direction. */
  public void enforce(Cuts cuts) {
    gates.forEach((direction, gate) -> gate.setOpen(!cuts.block(direction)));
  }

  private Gate gate(Direction direction) {
    return gates.computeIfAbsent(direction, _ -> new Gate());
  }

  /** Takes no more connections. */
  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}
