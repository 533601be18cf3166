package latchkey.tacacs;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one TCP connection: bytes in, bytes out (RFC 8907 §4.3 and §4.4).
 *
 * <p>It holds no socket, buffer or thread. A listener calls it from one thread at a time, the one
 * on which its {@link Transport} runs tasks.
 */
public final class Connection {
  /** For the first packet from the connect, and for any later one from its first byte. */
  static final long PACKET_MS = 10_000;

  /** Between packets in single-connection mode. */
  static final long IDLE_MS = 600_000;

  /** A reply to this one would wrap to 0, which RFC 8907 §4.1 forbids. */
  private static final int LAST_SEQUENCE = 255;

  private static final String NO_DEVICE = "no device has this address";

  private enum Phase {
    /** A PROXY header may come. */
    OPENED,
    AWAITING_FIRST_PACKET,
    /** Single-connection mode: more exchanges may open. */
    SHARED,
    /** The open exchanges may finish, and then the connection closes. */
    FINISHING,
    /** The same, and nothing more is read. */
    DEAF
  }

  private final Clients clients;
  private final Transport transport;
  private final Exchanges exchanges;
  private InetAddress address;
  private @Nullable Client lastClient;
  private Phase phase;
  private boolean midPacket;
  private long deadlineMs;

  public Connection(InetAddress sender, Clients clients, Transport transport) {
    this.clients = clients;
    this.transport = transport;
    this.exchanges = new Exchanges(transport, this::keysAfterAMiss, this::closeIfFinished);
    open(sender, null);
  }

  /**
   * Begins afresh, which it may do again once it {@link #isSettled}.
   *
   * @param known the device that was last found at that address
   */
  void open(InetAddress sender, @Nullable Client known) {
    assert isSettled();
    address = sender;
    lastClient = known;
    phase = Phase.OPENED;
    midPacket = true;
    deadlineMs = transport.monotonicMs() + PACKET_MS;
  }

  /** Whether no exchange is open, so that no task of its own is still to come. */
  boolean isSettled() {
    return exchanges.isEmpty();
  }

  /** Whether it is held open, and only waits for the next exchange. */
  boolean isAtRest() {
    return phase == Phase.SHARED && isSettled();
  }

  /** Takes every whole packet. The caller keeps the rest, and offers it again with more. */
  public void receive(ByteBuffer in) {
    try {
      if (phase == Phase.OPENED && in.hasRemaining()) {
        readProxyHeader(in);
      }
      readPackets(in);
    } catch (MalformedPacketException e) {
      clients.complain(address, String.valueOf(e.getMessage()));
      endOfInput();
    }
    if (phase == Phase.DEAF) {
      in.position(in.limit());
    } else if (in.hasRemaining() && !midPacket) {
      midPacket = true;
      deadlineMs = transport.monotonicMs() + PACKET_MS;
    }
    closeIfFinished();
  }

  /** False if the device has said all that it may say, and only waits for its reply. */
  public boolean awaitsInput() {
    return phase != Phase.FINISHING || exchanges.logins().prompts() > 0;
  }

  /** The sender, or the device that a balancer has named. */
  InetAddress address() {
    return address;
  }

  /** The most memory that its open prompts take. */
  long heldBytes() {
    return exchanges.logins().promptBytes();
  }

  /** Nothing more will come. Replies that are owed still go out. */
  public void endOfInput() {
    phase = Phase.DEAF;
    exchanges.logins().dropPromptsDueBy(Long.MAX_VALUE);
    closeIfFinished();
  }

  /** Enforces the time limits. Call it about once a second. */
  public void checkTime() {
    long nowMs = transport.monotonicMs();
    exchanges.logins().dropPromptsDueBy(nowMs);
    if (nowMs < deadlineMs) {
      closeIfFinished();
      return;
    }
    if (midPacket) {
      clients.complain(address, "no whole packet within " + PACKET_MS / 1000 + " s");
    }
    transport.close();
  }

  private void readProxyHeader(ByteBuffer in) throws MalformedPacketException {
    if (ProxyHeader.startsWith(in.get(in.position()))) {
      if (!clients.isBalancer(address)) {
        throw new MalformedPacketException("a PROXY header from a sender that is not listed");
      }
      ProxyHeader header = ProxyHeader.read(in);
      if (header == null) {
        return;
      }
      if (header.source() != null) {
        address = header.source();
        lastClient = null;
      }
    }
    phase = Phase.AWAITING_FIRST_PACKET;
  }

  private void readPackets(ByteBuffer in) throws MalformedPacketException {
    if (phase == Phase.OPENED || phase == Phase.DEAF) {
      return;
    }
    int end = in.limit();
    for (int length; (length = Packet.wholeBodyLength(in)) >= 0; ) {
      Header header = Header.read(in);
      int next = in.position() + length;
      try {
        take(header, in.limit(next), next == end);
      } finally {
        in.limit(end).position(next);
      }
      midPacket = false;
      deadlineMs = transport.monotonicMs() + (phase == Phase.SHARED ? IDLE_MS : Logins.PROMPT_MS);
    }
  }

  private void take(Header header, ByteBuffer body, boolean newest)
      throws MalformedPacketException {
    if (header.has(Header.UNENCRYPTED)) {
      throw new MalformedPacketException("a packet has the unencrypted flag");
    }
    if (lastClient == null || !lastClient.isCurrent()) {
      lastClient = clients.at(address);
    }
    Client client = lastClient;
    if (client == null && clients.formerKeysAt(address).isEmpty()) {
      throw new MalformedPacketException(NO_DEVICE);
    }
    if (!header.fromClient() || header.sequence() == LAST_SEQUENCE) {
      throw new MalformedPacketException("a packet is out of sequence");
    }
    if (header.type() < Header.AUTHENTICATION || header.type() > Header.ACCOUNTING) {
      transport.send(ByteBuffer.wrap(new Packet(header.echo(), new byte[0]).toBytes()));
      throw new MalformedPacketException("unknown packet type");
    }
    boolean first = phase == Phase.AWAITING_FIRST_PACKET;
    if (first) {
      phase = header.has(Header.SINGLE_CONNECT) ? Phase.SHARED : Phase.FINISHING;
    }
    if (client == null) {
      if (!exchanges.refuseUnderAFormerKey(
          Packet.of(header, body), "This device's record has left its address.")) {
        throw new MalformedPacketException(NO_DEVICE);
      }
    } else if (header.sequence() != 1) {
      exchanges.logins().resume(Packet.of(header, body), client);
    } else if (first || phase == Phase.SHARED) {
      exchanges.open(header, body, client, phase != Phase.SHARED, newest);
    } else {
      throw new MalformedPacketException("a second exchange without single-connection mode");
    }
  }

  private List<byte[]> keysAfterAMiss() {
    List<byte[]> former = clients.formerKeysAt(address);
    if (!former.isEmpty()) {
      clients.complain(address, lastClient == null ? NO_DEVICE : "wrong key: perhaps a former one");
    }
    return former;
  }

  private void closeIfFinished() {
    if ((phase == Phase.FINISHING || phase == Phase.DEAF) && exchanges.isEmpty()) {
      transport.close();
    }
  }
}
