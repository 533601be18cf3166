package latchkey.tacacs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;

/** A TCP port, and the threads that serve it. Each has a listening socket of its own. */
public final class TacacsListener implements AutoCloseable {
  /** The kernel lowers this to net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  private final List<Worker> workers = new ArrayList<>();
  private InetSocketAddress address;

  private TacacsListener(InetSocketAddress address) {
    this.address = address;
  }

  /** Starts to listen. */
  public static TacacsListener open(
      InetSocketAddress address, Clients clients, int maxConnections, int threads)
      throws IOException {
    var admission = new Admission(clients, maxConnections);
    var listener = new TacacsListener(address);
    for (int i = 0; i < threads; i++) {
      var socket = ServerSocketChannel.open();
      socket.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      socket.bind(listener.address, BACKLOG).configureBlocking(false);
      listener.address = (InetSocketAddress) socket.getLocalAddress();
      listener.workers.add(new Worker("tacacs-" + i, socket, clients, admission));
    }
    return listener;
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Closes the port and every connection. */
  @Override
  public void close() {
    workers.forEach(Worker::stop);
  }
}
