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
 * <p>Each thread has a listening socket of its own, and the kernel deals connections among them. So
 * threads share no queue, and their queues add up when every device reconnects at once.
 */
public final class TacacsListener implements AutoCloseable {
  private final Sockets sockets = new Sockets();
  private final List<Worker> workers = new ArrayList<>();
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
      for (int i = 0; i < threads; i++) {
        listener.workers.add(new Worker("tacacs-" + i, listener.listen(host), clients, admission));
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
  }

  private int listen(InetAddress host) {
    int fd = Linux.checked("socket", sockets.open(Sockets.Type.TCP, host));
    try {
      sockets.set(fd, Option.REUSE_ADDRESS);
      sockets.set(fd, Option.NO_DELAY); // accepted sockets inherit it
      // The first socket binds before it agrees to share. Otherwise a second server that was given
      // the same port would start, and quietly take half of the devices.
      if (!workers.isEmpty()) {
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
