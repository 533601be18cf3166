package latchkey.tacacs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.linux.Linux;
import latchkey.linux.Quota;
import latchkey.linux.Sockets;
import latchkey.linux.Sockets.Option;

/**
 * A TCP port, and the threads that serve it.
 *
 * <p>The port has many listening sockets, among which the kernel deals connections, and the threads
 * that are {@linkplain Crew on duty} share those out. Their queues add up when every device turns
 * to this server at once. A queue that overflowed would leave some devices retrying until they
 * timed out, while later ones were served.
 */
public final class TacacsListener implements AutoCloseable {
  /** Each queues 4,096 connections, at the usual net.core.somaxconn. */
  private static final int FEWEST_DOORS = 16;

  /** Most numbers of threads can share so many out evenly. */
  private static final int DOORS_OF_A_CREW = 24;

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
    var admission = new Admission(clients, quota, maxOfOne, threads.most());
    var sockets = new Sockets();
    var opened = new ArrayList<Integer>();
    var workers = new ArrayList<Worker>();
    int fewestDoors = threads.least() < threads.most() ? DOORS_OF_A_CREW : FEWEST_DOORS;
    int doors = threads.usual() * Math.ceilDiv(fewestDoors, threads.usual());
    try {
      InetAddress host = sockets.widened(address.getAddress());
      int port = address.getPort();
      for (int i = 0; i < doors; i++) {
        opened.add(Linux.checked("socket", sockets.open(Sockets.Type.TCP, host)));
        port = listen(sockets, opened.getLast(), new InetSocketAddress(host, port), i == 0);
      }
      var crew =
          new Crew(
              threads,
              () -> workers.stream().mapToLong(Worker::busyNs).sum(),
              _ -> workers.forEach(Worker::wake),
              System.nanoTime());
      long bytesEach = maxHeldBytes / threads.most();
      for (int i = 0; i < threads.most(); i++) {
        workers.add(
            new Worker(i, workers, crew, opened, clients, admission.ofThread(i), bytesEach));
      }
      workers.forEach(Worker::start);
      return new TacacsListener(workers, opened, sockets, port);
    } catch (UncheckedIOException e) {
      workers.forEach(Worker::discard);
      opened.forEach(sockets::close);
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

  /** Returns once the port refuses. A thread that is over a second late cleans up after that. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      workers.forEach(Worker::stop);
      listening.forEach(sockets::disconnect);
      // A late thread still uses these numbers, which the kernel would give to other sockets.
      var ends = workers.stream().map(Worker::ended).toArray(CompletableFuture<?>[]::new);
      var _ = CompletableFuture.allOf(ends).thenRun(this::closeSockets);
    }
  }

  private synchronized void closeSockets() {
    workers.forEach(Worker::closeArrivals);
    listening.forEach(sockets::close);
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
