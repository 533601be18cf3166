package latchkey.drill.load.device;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.load.net.Socket;
import latchkey.linux.Sockets;
import latchkey.tacacs.Body;
import latchkey.tacacs.Header;
import latchkey.tacacs.MalformedPacketException;
import latchkey.tacacs.Packet;
import latchkey.tacacs.ProxyHeader;
import org.jspecify.annotations.Nullable;

/** A device's connection to a server: for one exchange, or kept for many that interleave. */
final class TacacsConnection implements Socket.Listener {
  /**
   * Takes each reply of an exchange, and either ends the flight or gives the next packet's body.
   */
  interface Conversation {
    @Nullable Body hear(Body reply, Flight flight);
  }

  private record Open(Header expected, Conversation conversation, Flight flight) {}

  private static final int PROXIED_PORT = 49_152;

  private final Device device;
  private final int server;
  private final Socket socket;
  private final Map<Integer, Open> open = new HashMap<>(2);
  private final boolean singleConnect;
  private ByteBuffer unread = ByteBuffer.allocate(0);
  private byte[] preamble = {};

  private TacacsConnection(Network network, Device device, int server, boolean singleConnect) {
    this.device = device;
    this.server = server;
    this.singleConnect = singleConnect;
    socket = network.connect(Sockets.Type.TCP, device, server, this);
    if (singleConnect) {
      socket.interleave();
    }
    if (network.proxied) {
      preamble = ProxyHeader.encode(new InetSocketAddress(device.address, PROXIED_PORT));
    }
  }

  /** The device's kept connection where that serves, and otherwise a new one. */
  static TacacsConnection to(Network network, Device device, int server, boolean alone) {
    if (alone || !device.singleConnect || !device.keepsTo(server)) {
      return new TacacsConnection(network, device, server, false);
    }
    TacacsConnection kept = device.connection;
    if (kept != null && kept.server == server) {
      return kept;
    }
    var fresh = new TacacsConnection(network, device, server, true);
    device.connection = fresh;
    if (kept != null) {
      kept.closeIfSpent();
    }
    return fresh;
  }

  void begin(int sessionId, Body opening, Conversation conversation, Flight flight) {
    flight.onEnd(
        () -> {
          open.computeIfPresent(sessionId, (_, it) -> it.flight == flight ? null : it);
          if (flight.awaitsPrompt) {
            heedPrompts();
          }
          closeIfSpent();
        });
    send(Header.opening(opening, sessionId, singleConnect), opening, conversation, flight);
  }

  @Override
  public void received(byte[] bytes) {
    unread =
        unread.hasRemaining()
            ? ByteBuffer.allocate(unread.remaining() + bytes.length).put(unread).put(bytes).flip()
            : ByteBuffer.wrap(bytes);
    try {
      for (Packet packet = Packet.read(unread); packet != null; packet = Packet.read(unread)) {
        hear(packet);
      }
    } catch (MalformedPacketException e) {
      abandon(Answer.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void failed(Answer answer) {
    abandon(answer, singleConnect && answer == Answer.BROKEN ? Exchange.KEPT_CONNECTION : "");
  }

  private void hear(Packet packet) throws MalformedPacketException {
    Header header = packet.header();
    Open exchange = open.get(header.sessionId());
    if (exchange == null) {
      return; // The device has given up on it.
    }
    if (header.type() != exchange.expected.type()
        || header.sequence() != exchange.expected.sequence()
        || header.has(Header.UNENCRYPTED)) {
      abandon(Answer.MALFORMED, "a reply's header does not follow from the request's");
      return;
    }
    Body next = exchange.conversation.hear(packet.open(device.key), exchange.flight);
    if (next != null) {
      send(header.next(), next, exchange.conversation, exchange.flight);
    }
  }

  private void send(Header header, Body body, Conversation conversation, Flight flight) {
    open.put(header.sessionId(), new Open(header.next(), conversation, flight));
    byte[] bytes = Packet.seal(header, body, device.key).toBytes();
    if (preamble.length > 0) {
      bytes = ByteBuffer.allocate(preamble.length + bytes.length).put(preamble).put(bytes).array();
      preamble = new byte[0];
    }
    if (header.type() == Header.AUTHENTICATION) {
      heedPrompts();
    }
    socket.send(bytes);
  }

  /** The time that a device takes to reply to a prompt would count as the server's. */
  private void heedPrompts() {
    socket.setUrgent(open.values().stream().anyMatch(it -> it.flight.awaitsPrompt));
  }

  private void abandon(Answer answer, String reason) {
    if (device.connection == this) {
      device.connection = null;
    }
    socket.close();
    List.copyOf(open.values()).forEach(exchange -> exchange.flight.end(answer, reason));
  }

  private void closeIfSpent() {
    if (open.isEmpty() && device.connection != this) {
      socket.close();
    }
  }
}
