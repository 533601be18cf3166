package latchkey.tacacs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import latchkey.linux.Linux;
import latchkey.linux.Sockets;
import latchkey.linux.Sockets.Option;

/**
 * A TCP port, and the threads that serve it.
 *
 * <p>Each thread has listening sockets of its own, and the kernel deals connections among them.
 * Their queues add up when every device turns to this server at once. A queue that overflowed would
 * leave some devices retrying until they timed out, while later ones were served.
 */
public final class TacacsListener implements AutoCloseable {
  /** The usual net.core.somaxconn, which caps each queue. */
  private static final int QUEUE_LENGTH = 4096;

  private static final int QUEUED_CONNECTIONS = 65_536;

  private final Sockets sockets = new Sockets();
  private final List<Worker> workers = new ArrayList<>();
  private final List<Integer> unserved = new ArrayList<>();
  private int port;

  private TacacsListener(int port) {
    this.port = port;
  }

  /** Starts to listen. Either wildcard address takes both IPv4 and IPv6. */
  public static TacacsListener open(
      InetSocketAddress address, Clients clients, int maxConnections, int threads)
      throws IOException {
    var admission = new Admission(clients, maxConnections);
    var listener = new TacacsListener(address.getPort());
    try {
      InetAddress host = listener.sockets.widened(address.getAddress());
      int socketsEach = Math.ceilDiv(QUEUED_CONNECTIONS, QUEUE_LENGTH * threads);
      for (int i = 0; i < threads; i++) {
        while (listener.unserved.size() < socketsEach) {
          listener.unserved.add(listener.listen(host));
        }
        listener.workers.add(new Worker("tacacs-" + i, listener.unserved, clients, admission));
        listener.unserved.clear();
      }
      return listener;
    } catch (UncheckedIOException e) {
      listener.close();
      throw e.getCause();
    }
  }

  public int port() {
    return port;
  }

  /** Returns once the port and every connection are closed. */
  @Override
  public void close() {
    workers.forEach(Worker::stop);
    unserved.forEach(sockets::close);
    unserved.clear();
  }

  private int listen(InetAddress host) {
    int fd = Linux.checked("socket", sockets.open(Sockets.Type.TCP, host));
    try {
      sockets.set(fd, Option.REUSE_ADDRESS);
      sockets.set(fd, Option.NO_DELAY); // accepted sockets inherit it
      // The first socket binds before it agrees to share. Otherwise a second server that was given
      // the same port would start, and quietly take half of the devices.
      if (!workers.isEmpty() || !unserved.isEmpty()) {
        sockets.set(fd, Option.REUSE_PORT);
      }
      sockets.bind(fd, new InetSocketAddress(host, port));
      sockets.set(fd, Option.REUSE_PORT);
      sockets.listen(fd);
      port = sockets.localPort(fd);
      return fd;
    } catch (UncheckedIOException e) {
      sockets.close(fd);
      throw e;
    }
  }
}
