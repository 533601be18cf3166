package latchkey.tacacs;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/** The client's side of one exchange, on a connection of its own. It blocks. */
public final class Call implements Closeable {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int USUAL_BYTES = 512;

  private final Socket socket;
  private final byte[] key;
  private final int sessionId = RANDOM.nextInt();
  private int sequence = 1;

  public Call(Socket connected, byte[] key) {
    this.socket = connected;
    this.key = key;
  }

  /** Sends the next request, and gives its reply. */
  public Verbatim ask(Verbatim request, long withinMs) throws IOException {
    var header = new Header(request.version(), request.type(), sequence, 0, sessionId);
    sequence += 2;
    socket.getOutputStream().write(Packet.seal(header, request, key).toBytes());
    try {
      Packet reply = read(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(withinMs));
      Header got = reply.header();
      if (got.sessionId() != sessionId
          || got.type() != header.type()
          || got.sequence() != header.sequence() + 1
          || got.has(Header.UNENCRYPTED)) {
        throw new IOException("its reply does not answer the request");
      }
      return Verbatim.of(reply, key, reply.open(key));
    } catch (MalformedPacketException e) {
      throw new IOException("its reply cannot be read, so check the secret", e);
    }
  }

  private Packet read(long untilNs) throws IOException, MalformedPacketException {
    var in = ByteBuffer.allocate(USUAL_BYTES);
    Packet packet = null;
    while (packet == null) {
      long leftMs = TimeUnit.NANOSECONDS.toMillis(untilNs - System.nanoTime());
      if (leftMs <= 0) {
        throw new SocketTimeoutException("Read timed out");
      }
      socket.setSoTimeout(Math.toIntExact(leftMs));
      in = in.hasRemaining() ? in : ByteBuffer.allocate(Packet.MAX_BYTES).put(in.flip());
      int count = socket.getInputStream().read(in.array(), in.position(), in.remaining());
      if (count < 0) {
        throw new EOFException("it hung up, so check that it knows this address and secret");
      }
      packet = Packet.read(in.position(in.position() + count).duplicate().flip());
    }
    return packet;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
