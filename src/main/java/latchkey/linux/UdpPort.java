package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import latchkey.linux.Sockets.Option;
import org.jspecify.annotations.Nullable;

/**
 * A UDP port, for one thread, that answers each datagram from the address that it was sent to.
 *
 * <p>Left to itself, a socket on a wildcard address answers from whichever address the route picks,
 * and a peer drops a reply from an address that it did not ask.
 */
public final class UdpPort {
  /** Both ends of a datagram, as the kernel words them. */
  public static final class Envelope {
    private final byte[] peer;
    private final byte[] local;

    private Envelope(byte[] peer, byte[] local) {
      this.peer = peer;
      this.local = local;
    }

    public InetSocketAddress sender() {
      ByteBuffer bytes = ByteBuffer.wrap(peer);
      return new InetSocketAddress(Addresses.host(bytes), Addresses.port(bytes));
    }
  }

  // The fields of struct msghdr, and of the one struct iovec that is kept right after it.
  private static final int NAME = 0;
  private static final int NAME_LENGTH = 8;
  private static final int VECTORS = 16;
  private static final int VECTOR_COUNT = 24;
  private static final int CONTROL = 32;
  private static final int CONTROL_LENGTH = 40;
  private static final int DATA = 56;
  private static final int DATA_LENGTH = 64;
  private static final int MESSAGE_BYTES = 72;

  // A struct cmsghdr with an in_pktinfo or an in6_pktinfo, and where each names an interface.
  private static final int CONTROL_BYTES = 40;
  private static final int IPV4_INTERFACE = 16;
  private static final int IPV6_INTERFACE = 32;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment message = arena.allocate(MESSAGE_BYTES, Long.BYTES);
  private final MemorySegment peer = arena.allocate(Addresses.BYTES, Integer.BYTES);
  private final MemorySegment local = arena.allocate(CONTROL_BYTES, Long.BYTES);
  private final MemorySegment data;
  private final ByteBuffer dataBytes;
  private final boolean ipv6;
  private final int fd;
  private final int port;

  /**
   * Binds the port, or throws {@link UncheckedIOException}.
   *
   * @param maxBytes of a datagram in either direction; a longer one arrives cut to this
   */
  public UdpPort(InetSocketAddress address, int maxBytes) {
    data = arena.allocate(maxBytes);
    dataBytes = data.asByteBuffer();
    message.set(JAVA_LONG, NAME, peer.address());
    message.set(JAVA_LONG, VECTORS, message.address() + DATA);
    message.set(JAVA_LONG, VECTOR_COUNT, 1);
    message.set(JAVA_LONG, CONTROL, local.address());
    message.set(JAVA_LONG, DATA, data.address());

    var sockets = new Sockets();
    InetAddress host = sockets.widened(address.getAddress());
    ipv6 = host instanceof Inet6Address;
    fd = Linux.checked("socket", sockets.open(Sockets.Type.UDP, host));
    try {
      sockets.set(fd, Option.LARGE_RECEIVE_BUFFER);
      sockets.set(fd, ipv6 ? Option.TELL_IPV6_DESTINATION : Option.TELL_IPV4_DESTINATION);
      sockets.bind(fd, new InetSocketAddress(host, address.getPort()));
      port = sockets.localPort(fd);
    } catch (UncheckedIOException e) {
      sockets.close(fd);
      throw e;
    }
  }

  /** For the {@link Poller} that watches it, and so closes it. */
  public int fd() {
    return fd;
  }

  public int port() {
    return port;
  }

  /** Takes the next datagram, which {@link #received} then holds. Null if none waits. */
  public @Nullable Envelope receive() {
    int count = transfer(Call.RECVMSG, CONTROL_BYTES, data.byteSize());
    if (count < 0) {
      return null;
    }
    dataBytes.position(0).limit(count);
    // The way back may lead through another interface than the one that this came by.
    local.set(JAVA_INT, ipv6 ? IPV6_INTERFACE : IPV4_INTERFACE, 0);
    return new Envelope(
        peer.toArray(JAVA_BYTE),
        local.asSlice(0, message.get(JAVA_LONG, CONTROL_LENGTH)).toArray(JAVA_BYTE));
  }

  /** Valid until the next {@link #receive} or {@link #reply}. */
  public ByteBuffer received() {
    return dataBytes;
  }

  /** A reply that the kernel does not take is lost, as it could be anywhere on its way. */
  public void reply(Envelope request, byte[] reply) {
    peer.copyFrom(MemorySegment.ofArray(request.peer));
    local.copyFrom(MemorySegment.ofArray(request.local));
    data.copyFrom(MemorySegment.ofArray(reply));
    transfer(Call.SENDMSG, request.local.length, reply.length);
  }

  private int transfer(Call call, long controlBytes, long dataLength) {
    message.set(JAVA_INT, NAME_LENGTH, Addresses.BYTES);
    message.set(JAVA_LONG, CONTROL_LENGTH, controlBytes);
    message.set(JAVA_LONG, DATA_LENGTH, dataLength);
    return linux.call(call, fd, message.address(), 0);
  }
}
