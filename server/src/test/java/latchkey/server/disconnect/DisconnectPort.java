package latchkey.server.disconnect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import latchkey.radius.Attribute;
import latchkey.radius.Code;
import latchkey.radius.MalformedPacketException;
import latchkey.radius.Packet;
import latchkey.radius.Secret;

/** A device's disconnect port, which a test works by hand. */
public final class DisconnectPort implements AutoCloseable {
  public record Request(Packet packet, SocketAddress sender) {}

  private static final int PATIENCE_MS = 60_000;

  private final DatagramSocket socket;
  private final Secret secret;

  public DisconnectPort(String address, String secret) throws IOException {
    socket = new DatagramSocket(0, InetAddress.ofLiteral(address));
    this.secret = new Secret(secret.getBytes(UTF_8));
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  /** The next request under this device's secret. */
  public Request take() throws IOException, MalformedPacketException {
    while (true) {
      DatagramPacket datagram = receive(PATIENCE_MS);
      Packet packet = Packet.read(ByteBuffer.wrap(datagram.getData(), 0, datagram.getLength()));
      if (packet.code() == Code.DISCONNECT_REQUEST && secret.verifiesRequest(packet)) {
        return new Request(packet, datagram.getSocketAddress());
      }
    }
  }

  /** Whether nothing is waiting to be taken. It drops what is. */
  public boolean isQuiet() throws IOException {
    try {
      receive(1);
      return false;
    } catch (SocketTimeoutException nothing) {
      return true;
    }
  }

  public void answer(Request request, Code code, Attribute... attributes) throws IOException {
    send(request, secret.reply(request.packet(), code, List.of(attributes)).toBytes());
  }

  void send(Request request, byte[] reply) throws IOException {
    socket.send(new DatagramPacket(reply, reply.length, request.sender()));
  }

  private DatagramPacket receive(int timeoutMs) throws IOException {
    var datagram = new DatagramPacket(new byte[Packet.MAX_BYTES], Packet.MAX_BYTES);
    socket.setSoTimeout(timeoutMs);
    socket.receive(datagram);
    return datagram;
  }

  @Override
  public void close() {
    socket.close();
  }
}
