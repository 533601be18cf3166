package latchkey.radius;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import latchkey.linux.Poller;
import latchkey.linux.UdpPort;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP port, and the thread that joins it to a {@link Responder}. */
public final class RadiusListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RadiusListener.class);

  /** After this many, the replies that are ready get their turn. */
  private static final int DATAGRAMS_PER_TURN = 64;

  private static final Duration STOP_PATIENCE = Duration.ofSeconds(1);

  private final Poller poller = new Poller();
  private final UdpPort socket;
  private final Responder responder;
  private final Thread thread;
  private boolean stopping;

  private RadiusListener(UdpPort socket, Responder responder) {
    this.socket = socket;
    this.responder = responder;
    poller.watch(socket.fd(), this::receiveSome, true, false);
    thread = Thread.ofPlatform().name("radius-" + socket.port()).daemon().unstarted(this::run);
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
    poller.execute(() -> stopping = true);
    try {
      thread.join(STOP_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try (poller) {
      while (!stopping) {
        poller.poll(TimeUnit.MINUTES.toMicros(1));
      }
    }
  }

  private void receiveSome() {
    for (int i = 0; i < DATAGRAMS_PER_TURN; i++) {
      UdpPort.Envelope envelope = socket.receive();
      if (envelope == null) {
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
