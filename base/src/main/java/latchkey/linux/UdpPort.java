package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * How much may wait in the kernel. Most kernels grant a socket only 208 KiB, so a port opens as
   * many as it takes.
   *
   * @param bytesEach what each socket asks for
   */
  public record Room(int totalBytes, int bytesEach) {}

  private static final int MOST_SOCKETS = 32;

  // A struct cmsghdr with an in_pktinfo or an in6_pktinfo, and where each names an interface.
  private static final int CONTROL_BYTES = 40;
  private static final int IPV4_INTERFACE = 16;
  private static final int IPV6_INTERFACE = 32;

  private final Linux linux = new Linux();
  private final Sockets sockets = new Sockets();
  private final Arena arena = Arena.ofAuto();
  private final Message message;
  private final MemorySegment peer = arena.allocate(Addresses.BYTES, Integer.BYTES);
  private final MemorySegment local = arena.allocate(CONTROL_BYTES, Long.BYTES);
  private final MemorySegment data;
  private final ByteBuffer dataBytes;
  private final boolean ipv6;
  private final List<Integer> fds = new ArrayList<>();
  private final InetSocketAddress bound;
  private final Room room;

  /**
   * Binds the port, or throws {@link UncheckedIOException}.
   *
   * @param maxBytes of a datagram in either direction; a longer one arrives cut to this
   */
  public UdpPort(InetSocketAddress address, int maxBytes, Room room) {
    this(address, maxBytes, room, false);
  }

  private UdpPort(InetSocketAddress address, int maxBytes, Room room, boolean joins) {
    this.room = room;
    data = arena.allocate(maxBytes);
    dataBytes = data.asByteBuffer();
    message = new Message(arena, peer, local, data);

    InetAddress host = sockets.widened(address.getAddress());
    ipv6 = host instanceof Inet6Address;
    try {
      int grantedBytes = openSocket(new InetSocketAddress(host, address.getPort()), joins);
      bound = new InetSocketAddress(host, sockets.localPort(fds.getFirst()));
      while (grantedBytes < room.totalBytes() && fds.size() < MOST_SOCKETS) {
        grantedBytes += openSocket(bound, true);
      }
    } catch (UncheckedIOException e) {
      fds.forEach(sockets::close);
      throw e;
    }
  }

  /** Returns the size of its buffer. */
  private int openSocket(InetSocketAddress address, boolean joins) {
    int fd = Linux.checked("socket", sockets.open(Sockets.Type.UDP, address.getAddress()));
    fds.add(fd);
    int grantedBytes = sockets.askForReceiveBuffer(fd, room.bytesEach());
    sockets.set(fd, ipv6 ? Option.TELL_IPV6_DESTINATION : Option.TELL_IPV4_DESTINATION);
    // The first socket binds before it agrees to share, so that a second server cannot start.
    if (joins) {
      sockets.set(fd, Option.REUSE_PORT);
    }
    sockets.bind(fd, address);
    sockets.set(fd, Option.REUSE_PORT);
    return grantedBytes;
  }

  /** As much room again on the same port, for another thread. */
  public UdpPort another() {
    return new UdpPort(bound, (int) data.byteSize(), room, true);
  }

  /**
   * Its sockets, for the {@link Poller} that watches them, and so closes them. The kernel gives all
   * datagrams from one address and port to one of them.
   */
  public List<Integer> fds() {
    return List.copyOf(fds);
  }

  public int port() {
    return bound.getPort();
  }

  public Sockets.Intake intake(int fd) {
    return sockets.intake(fd);
  }

  /** Takes that socket's next datagram, which {@link #received} then holds. Null if none waits. */
  public @Nullable Envelope receive(int fd) {
    int count = transfer(Call.RECVMSG, fd, CONTROL_BYTES, data.byteSize());
    if (count < 0) {
      return null;
    }
    dataBytes.position(0).limit(count);
    // The way back may lead through another interface than the one that this came by.
    local.set(JAVA_INT, ipv6 ? IPV6_INTERFACE : IPV4_INTERFACE, 0);
    return new Envelope(
        peer.toArray(JAVA_BYTE), local.asSlice(0, message.controlBytes()).toArray(JAVA_BYTE));
  }

  /** Valid until the next {@link #receive} or {@link #reply}. */
  public ByteBuffer received() {
    return dataBytes;
  }

  /** A reply that the kernel does not take is lost, as it could be anywhere on its way. */
  public void reply(int fd, Envelope request, byte[] reply) {
    peer.copyFrom(MemorySegment.ofArray(request.peer));
    local.copyFrom(MemorySegment.ofArray(request.local));
    data.copyFrom(MemorySegment.ofArray(reply));
    transfer(Call.SENDMSG, fd, request.local.length, reply.length);
  }

  private int transfer(Call call, int fd, long controlBytes, long dataLength) {
    return linux.call(call, fd, message.with(controlBytes, dataLength), 0);
  }
}
