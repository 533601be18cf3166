package latchkey.radius;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import latchkey.linux.Poller;
import latchkey.linux.PollingThread;
import latchkey.linux.Sockets;
import latchkey.linux.UdpPort;
import latchkey.runtime.Backlog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP port, and the thread that joins it to a {@link Responder}.
 *
 * <p>Most kernels give a socket room for only 500 requests. So the port has several, and the thread
 * empties them into a queue of its own before every few requests that it answers.
 */
public final class RadiusListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RadiusListener.class);

  /** What the kernel holds for a port while its threads are off their CPUs: 10,000 requests. */
  static final int BURST_BYTES = 4 << 20;

  private static final int REQUESTS_PER_TURN = 16;

  /** More than the requests, so that replies never pile up. */
  private static final int REPLIES_PER_TURN = 2 * REQUESTS_PER_TURN;

  private static final int MAX_WAITING_BYTES = 4 << 20;

  private static final long IDLE_US = TimeUnit.MINUTES.toMicros(1);
  private static final long WARNING_GAP_MS = TimeUnit.MINUTES.toMillis(1);

  private record Datagram(int fd, UdpPort.Envelope envelope, byte[] bytes, long readAtMs) {}

  private final Poller poller = new Poller();
  private final Backlog backlog = new Backlog();
  private final Queue<Datagram> waiting = new ArrayDeque<>();
  private final UdpPort port;
  private final Responder responder;
  private final LongConsumer onDrops;
  private final PollingThread thread;
  private int waitingBytes;
  private long nextWarningMs = Long.MIN_VALUE;

  RadiusListener(UdpPort port, Responder responder, LongConsumer onDrops) {
    this.port = port;
    this.responder = responder;
    this.onDrops = onDrops;
    port.fds().forEach(fd -> poller.watch(fd, new Inlet(fd)::empty, true, false));
    thread = new PollingThread("radius-" + port.port(), poller, this::takeTurn, () -> {});
    thread.start();
  }

  /**
   * Starts to listen. Either wildcard address takes both IPv4 and IPv6.
   *
   * @param threads how many will share the port, this one and {@link #another} for each further one
   * @param onDrops hears of each further number of datagrams for which the kernel had no room
   */
  public static RadiusListener open(
      InetSocketAddress address, int threads, Responder responder, LongConsumer onDrops)
      throws IOException {
    var room = new UdpPort.Room(BURST_BYTES / Math.max(1, threads), BURST_BYTES);
    try {
      return new RadiusListener(new UdpPort(address, Packet.MAX_BYTES, room), responder, onDrops);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Starts a further thread on the same port, which takes over some of the senders. */
  public RadiusListener another() throws IOException {
    try {
      return new RadiusListener(port.another(), responder, onDrops);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public int port() {
    return port.port();
  }

  /** Returns once the port is closed. */
  @Override
  public void close() {
    thread.stop();
  }

  /** How long datagrams wait to be looked at, once they have waited for a while. */
  public long backlogMs() {
    return backlog.ms(monotonicMs());
  }

  private static long monotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void takeTurn() {
    poller.pollDescriptors(waiting.isEmpty() ? IDLE_US : 0);
    if (!waiting.isEmpty()) {
      long nowMs = monotonicMs();
      backlog.note(nowMs - waiting.element().readAtMs(), nowMs);
    }
    for (int i = 0; i < REQUESTS_PER_TURN && !waiting.isEmpty(); i++) {
      answer(waiting.remove());
    }
    poller.runTasks(REPLIES_PER_TURN);
  }

  private void answer(Datagram datagram) {
    waitingBytes -= datagram.bytes().length;
    UdpPort.Envelope envelope = datagram.envelope();
    int fd = datagram.fd();
    try {
      responder.receive(
          envelope.sender(),
          ByteBuffer.wrap(datagram.bytes()),
          reply -> poller.execute(() -> port.reply(fd, envelope, reply)));
    } catch (RuntimeException e) {
      LOG.error("Dropped a RADIUS datagram", e);
    }
  }

  /** One of the port's sockets. */
  private final class Inlet {
    private final int fd;
    private int knownDrops;

    Inlet(int fd) {
      this.fd = fd;
    }

    void empty() {
      long nowMs = monotonicMs();
      int before = waiting.size();
      while (waiting.size() < Responder.MAX_OPEN_PER_KIND && waitingBytes < MAX_WAITING_BYTES) {
        UdpPort.Envelope envelope = port.receive(fd);
        if (envelope == null) {
          break;
        }
        var bytes = new byte[port.received().remaining()];
        port.received().get(bytes);
        waiting.add(new Datagram(fd, envelope, bytes, nowMs));
        waitingBytes += bytes.length;
      }
      // A socket that held only one datagram was not full.
      if (waiting.size() != before + 1) {
        reportDrops(nowMs);
      }
    }

    private void reportDrops(long nowMs) {
      Sockets.Intake intake = port.intake(fd);
      long drops = Integer.toUnsignedLong(intake.drops() - knownDrops);
      if (drops == 0) {
        return;
      }
      knownDrops = intake.drops();
      onDrops.accept(drops);
      if (nowMs >= nextWarningMs) {
        nextWarningMs = nowMs + WARNING_GAP_MS;
        LOG.warn(
            "The kernel dropped {} packets for RADIUS port {}, whose buffer was full.{}",
            drops,
            port.port(),
            adviceFor(intake));
      }
    }
  }

  private static String adviceFor(Sockets.Intake intake) {
    int grantedBytes = intake.limitBytes() / 2;
    return grantedBytes >= BURST_BYTES
        ? ""
        : " One sender's socket may hold only %d bytes. Set net.core.rmem_max to %d, and restart the server."
            .formatted(grantedBytes, BURST_BYTES);
  }
}
