package latchkey.radius;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import latchkey.linux.Poller;
import latchkey.linux.PollingThread;
import latchkey.linux.UdpPort;
import latchkey.runtime.Backlog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP port, and the thread that joins it to a {@link Responder}. */
public final class RadiusListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RadiusListener.class);

  /** After this many, the replies that are ready get their turn. */
  private static final int DATAGRAMS_PER_TURN = 64;

  /** The socket holds too little for a datagram to wait longer. */
  private static final long LONGEST_WAIT_MS = 500;

  private static final long IDLE_US = TimeUnit.MINUTES.toMicros(1);

  private final Poller poller = new Poller();
  private final Backlog backlog = new Backlog();
  private final UdpPort socket;
  private final Responder responder;
  private final PollingThread thread;
  private boolean emptied = true;
  private long busySinceMs;

  private RadiusListener(UdpPort socket, Responder responder) {
    this.socket = socket;
    this.responder = responder;
    poller.watch(socket.fd(), this::receiveSome, true, false);
    thread =
        new PollingThread("radius-" + socket.port(), poller, () -> poller.poll(IDLE_US), () -> {});
    thread.start();
  }

  /** Starts to listen. Either wildcard address takes both IPv4 and IPv6. */
  public static RadiusListener open(InetSocketAddress address, Responder responder)
      throws IOException {
    try {
      return new RadiusListener(new UdpPort(address, Packet.MAX_BYTES), responder);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public int port() {
    return socket.port();
  }

  /** Returns once the port is closed. */
  @Override
  public void close() {
    thread.stop();
  }

  /** How long the port has had datagrams waiting without a break, once that is long. */
  public long backlogMs() {
    return backlog.ms(monotonicMs());
  }

  private static long monotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void receiveSome() {
    long nowMs = monotonicMs();
    busySinceMs = emptied ? nowMs : busySinceMs;
    backlog.note(Math.min(nowMs - busySinceMs, LONGEST_WAIT_MS), nowMs);
    emptied = false;
    for (int i = 0; i < DATAGRAMS_PER_TURN; i++) {
      UdpPort.Envelope envelope = socket.receive();
      if (envelope == null) {
        emptied = true;
        return;
      }
      try {
        responder.receive(
            envelope.sender(),
            socket.received(),
            reply -> poller.execute(() -> socket.reply(envelope, reply)));
      } catch (RuntimeException e) {
        LOG.error("Dropped a RADIUS datagram", e);
      }
    }
  }
}
