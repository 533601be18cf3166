package latchkey.tacacs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import latchkey.linux.Linux;
import latchkey.linux.Quota;
import latchkey.linux.Sockets;
import latchkey.linux.Sockets.Option;

/**
 * A TCP port, and the threads that serve it.
 *
 * <p>Each usual thread has listening sockets of its own, and the kernel deals connections among
 * them. Their queues add up when every device turns to this server at once. A queue that overflowed
 * would leave some devices retrying until they timed out, while later ones were served. A {@link
 * Threads spare thread} has none, and takes from the queue of a thread that calls it.
 */
public final class TacacsListener implements AutoCloseable {
  /** The usual net.core.somaxconn, which caps each queue. */
  private static final int QUEUE_LENGTH = 4096;

  private static final int QUEUED_CONNECTIONS = 65_536;

  /** The spare ones are first, so that they stop before a listening socket is closed. */
  private final List<Worker> workers;

  private final List<Integer> listening;
  private final Sockets sockets;
  private final int port;
  private boolean isClosed;

  private TacacsListener(List<Worker> workers, List<Integer> listening, Sockets sockets, int port) {
    this.listening = listening;
    this.sockets = sockets;
    this.workers = workers;
    this.port = port;
  }

  /**
   * Starts to listen. Either wildcard address takes both IPv4 and IPv6.
   *
   * @param maxOfOne the connections that one sender may hold, unless it is a balancer
   */
  public static TacacsListener open(
      InetSocketAddress address, Clients clients, Quota quota, int maxOfOne, Threads threads)
      throws IOException {
    return open(address, clients, quota, maxOfOne, threads, Runtime.getRuntime().maxMemory() / 8);
  }

  /**
   * @param maxHeldBytes for all unfinished packets, open prompts and unsent replies together
   */
  static TacacsListener open(
      InetSocketAddress address,
      Clients clients,
      Quota quota,
      int maxOfOne,
      Threads threads,
      long maxHeldBytes)
      throws IOException {
    var admission = new Admission(clients, quota, maxOfOne, threads.all());
    var sockets = new Sockets();
    var opened = new ArrayList<Integer>();
    var workers = new ArrayList<Worker>();
    int each = Math.ceilDiv(QUEUED_CONNECTIONS, QUEUE_LENGTH * threads.usual());
    try {
      InetAddress host = sockets.widened(address.getAddress());
      int port = address.getPort();
      for (int i = 0; i < threads.usual() * each; i++) {
        opened.add(Linux.checked("socket", sockets.open(Sockets.Type.TCP, host)));
        port = listen(sockets, opened.getLast(), new InetSocketAddress(host, port), i == 0);
      }
      long bytesEach = maxHeldBytes / threads.all();
      for (int i = 0; i < threads.all(); i++) {
        int nth = i - threads.spare();
        List<Integer> own = nth < 0 ? List.of() : opened.subList(nth * each, (nth + 1) * each);
        List<Worker> spare = List.copyOf(workers.subList(0, nth < 0 ? 0 : threads.spare()));
        workers.add(
            new Worker("tacacs-" + i, own, spare, clients, admission.ofThread(i), bytesEach));
      }
      return new TacacsListener(workers, opened, sockets, port);
    } catch (UncheckedIOException e) {
      workers.forEach(Worker::stop); // each closes its own sockets
      long withDoors = Math.max(0, workers.size() - threads.spare());
      opened.stream().skip(withDoors * each).forEach(sockets::close);
      throw e.getCause();
    }
  }

  public int port() {
    return port;
  }

  /** How long requests wait in the kernel, as {@link latchkey.runtime.Backlog} measures it. */
  public long backlogMs() {
    long nowMs = Worker.monotonicMs();
    long longestMs = 0;
    for (int i = 0; i < workers.size(); i++) {
      longestMs = Math.max(longestMs, workers.get(i).backlog.ms(nowMs));
    }
    return longestMs;
  }

  /**
   * While it is set, the kernel refuses every new connection, and all others are closed at once.
   * The port stays bound, unless it was the kernel's choice.
   */
  public synchronized void refuseAll(boolean refuses) {
    if (isClosed) {
      return;
    }
    // This thread shuts the sockets itself, since the workers may be far behind.
    for (Worker worker : workers) {
      worker.isToRefuse = refuses;
    }
    for (int fd : listening) {
      if (refuses) {
        sockets.disconnect(fd); // It resets those that are queued, too.
      } else {
        sockets.listen(fd);
      }
    }
    for (Worker worker : workers) {
      worker.wake();
    }
  }

  /** Returns once the port and every connection are closed. */
  @Override
  public synchronized void close() {
    isClosed = true;
    workers.forEach(Worker::stop);
  }

  /** Returns the port, which the kernel chooses if the address has none. */
  private static int listen(Sockets sockets, int fd, InetSocketAddress address, boolean first) {
    sockets.set(fd, Option.REUSE_ADDRESS);
    sockets.set(fd, Option.NO_DELAY); // accepted sockets inherit it
    // The first socket binds before it agrees to share. Otherwise a second server that was given
    // the same port would start, and quietly take half of the devices.
    if (!first) {
      sockets.set(fd, Option.REUSE_PORT);
    }
    sockets.bind(fd, address);
    sockets.set(fd, Option.REUSE_PORT);
    sockets.listen(fd);
    return sockets.localPort(fd);
  }
}
