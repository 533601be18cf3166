package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/**
 * Calls on non-blocking sockets, for one thread. One that fails gives the negated error number.
 *
 * <p>The kernel only ever sees this object's own memory, with lengths that fit it.
 */
public final class Sockets {
  /** The transports, with Linux's numbers for their socket types. */
  public enum Type {
    TCP(1),
    UDP(2);

    private final int number;

    Type(int number) {
      this.number = number;
    }
  }

  /** A setting of a socket. */
  public enum Option {
    REUSE_ADDRESS(1, 2, 1),
    REUSE_PORT(1, 15, 1),
    /** SO_LINGER, for 0 seconds. */
    RESET_ON_CLOSE(1, 13, 1),
    /** IP_BIND_ADDRESS_NO_PORT: only the whole four-tuple has to be free. */
    PICK_PORT_ON_CONNECT(0, 24, 1),
    NO_DELAY(6, 1, 1),
    /** SO_TIMESTAMPNS, for a {@link StampedReader}. */
    STAMP_ARRIVALS(1, 35, 1),
    /**
     * IP_PKTINFO and IPV6_RECVPKTINFO: each datagram comes with the address that it was sent to.
     */
    TELL_IPV4_DESTINATION(0, 8, 1),
    TELL_IPV6_DESTINATION(41, 49, 1),
    /** IPV6_V6ONLY, switched off. */
    IPV4_TOO(41, 26, 0);

    private final int level;
    private final int number;
    private final int value;

    Option(int level, int number, int value) {
      this.level = level;
      this.number = number;
      this.value = value;
    }
  }

  private static final InetAddress EVERY_ADDRESS = InetAddress.ofLiteral("::");
  public static final int BUFFER_BYTES = 1 << 16;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int MSG_MORE = 0x8000;
  private static final int SHUT_WR = 1;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_ESTABLISHED = 1;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUF = 8;
  private static final int SO_MEMINFO = 55;
  private static final int MEMINFO_RCVBUF = 1;
  private static final int MEMINFO_DROPS = 8;

  /** In {@code struct tcp_info}, whose first byte is the state. */
  private static final int LAST_DATA_RECEIVED_OFFSET = 52;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment input = arena.allocate(BUFFER_BYTES);
  private final MemorySegment output = arena.allocate(BUFFER_BYTES);
  private final MemorySegment address = arena.allocate(Addresses.BYTES, Integer.BYTES);
  private final MemorySegment integers = arena.allocate(JAVA_INT, 2);
  private final MemorySegment tcpInfo =
      arena.allocate(LAST_DATA_RECEIVED_OFFSET + Integer.BYTES, Integer.BYTES);
  private final MemorySegment memoryInfo = arena.allocate(JAVA_INT, MEMINFO_DROPS + 1);
  private final Host peer = new Host();
  private final ByteBuffer inputBytes = input.asByteBuffer();
  private final ByteBuffer addressBytes = address.asByteBuffer();

  /** A new socket, of this address's family. */
  public int open(Type type, InetAddress host) {
    return linux.call(Call.SOCKET, Addresses.family(host), type.number | Linux.NONBLOCK_CLOEXEC, 0);
  }

  /** What to bind for this address. Either wildcard takes IPv4, and IPv6 if the machine has it. */
  public InetAddress widened(InetAddress host) {
    int probe = host.isAnyLocalAddress() ? open(Type.TCP, EVERY_ADDRESS) : -1;
    if (probe < 0) {
      return host;
    }
    close(probe);
    return EVERY_ADDRESS;
  }

  /** Throws if it fails. */
  public void set(int fd, Option option) {
    Linux.checked(option.name(), set(fd, option.level, option.number, option.value));
  }

  /** Returns what the kernel has granted, which is at most net.core.rmem_max. */
  int askForReceiveBuffer(int fd, int bytes) {
    Linux.checked("SO_RCVBUF", set(fd, SOL_SOCKET, SO_RCVBUF, bytes));
    return intake(fd).limitBytes() / 2;
  }

  private int set(int fd, int level, int number, int value) {
    integers.set(JAVA_INT, 0, value);
    return linux.call(Call.SETSOCKOPT, fd, level, number, integers.address(), integers.byteSize());
  }

  /** Throws if it fails. */
  public void bind(int fd, InetSocketAddress local) {
    if (local.getAddress().equals(EVERY_ADDRESS)) {
      set(fd, Option.IPV4_TOO);
    }
    Addresses.write(local, addressBytes);
    Linux.checked("bind", linux.call(Call.BIND, fd, address.address(), Addresses.BYTES));
  }

  public int localPort(int fd) {
    Linux.checked("getsockname", linux.call(Call.GETSOCKNAME, fd, address.address(), room()));
    return Addresses.port(addressBytes);
  }

  /** Takes the longest queue that net.core.somaxconn allows. Throws if it fails. */
  public void listen(int fd) {
    Linux.checked("listen", linux.call(Call.LISTEN, fd, Integer.MAX_VALUE, 0));
  }

  public int connect(int fd, InetSocketAddress target) {
    Addresses.write(target, addressBytes);
    return linux.call(Call.CONNECT, fd, address.address(), Addresses.BYTES);
  }

  /** Resets a TCP connection, and leaves its socket ready to be bound and connected again. */
  public int disconnect(int fd) {
    addressBytes.putShort(0, (short) 0); // AF_UNSPEC
    return linux.call(Call.CONNECT, fd, address.address(), Addresses.BYTES);
  }

  /** The next connection's socket. {@link #peer} then says who it is. */
  public int accept(int fd) {
    return linux.callRepeatable(
        Call.ACCEPT4, fd, address.address(), room(), Linux.NONBLOCK_CLOEXEC, 0);
  }

  /** Good until the next call. */
  public Host peer() {
    return Addresses.host(addressBytes, peer);
  }

  /** How many bytes came, which {@link #received} then holds; 0 at the end of a stream. */
  public int receive(int fd) {
    return noteReceived(linux.call(Call.RECVFROM, fd, input.address(), BUFFER_BYTES));
  }

  /** The same, but -1 if nothing came for any reason. A broken stream gives its end next. */
  public int receiveAny(int fd) {
    return noteReceived(Linux.callBlind(Call.RECVFROM, fd, input.address(), BUFFER_BYTES, 0, 0));
  }

  private int noteReceived(int count) {
    inputBytes.position(0).limit(Math.max(0, count));
    return count;
  }

  /** How long ago the kernel last got data for a TCP socket, or 0 if it cannot say. */
  public long quietMs(int fd) {
    return readTcpInfo(fd) ? tcpInfo.get(JAVA_INT, LAST_DATA_RECEIVED_OFFSET) : 0;
  }

  /**
   * What the kernel says of a socket's queue of received packets.
   *
   * @param limitBytes is twice what was granted, since it counts the kernel's own overhead too
   * @param drops how many found no room; it wraps around
   */
  public record Intake(int limitBytes, int drops) {}

  public Intake intake(int fd) {
    integers.set(JAVA_INT, 0, (int) memoryInfo.byteSize());
    linux.call(
        Call.GETSOCKOPT, fd, SOL_SOCKET, SO_MEMINFO, memoryInfo.address(), integers.address());
    return new Intake(
        memoryInfo.getAtIndex(JAVA_INT, MEMINFO_RCVBUF),
        memoryInfo.getAtIndex(JAVA_INT, MEMINFO_DROPS));
  }

  /** Whether the peer of a TCP socket has closed its end. */
  public boolean hasPeerClosed(int fd) {
    return readTcpInfo(fd) && tcpInfo.get(JAVA_BYTE, 0) != TCP_ESTABLISHED;
  }

  private boolean readTcpInfo(int fd) {
    integers.set(JAVA_INT, 0, (int) tcpInfo.byteSize());
    return Linux.callBlind(
            Call.GETSOCKOPT, fd, IPPROTO_TCP, TCP_INFO, tcpInfo.address(), integers.address())
        == 0;
  }

  /** Valid until the next {@link #receive}. */
  public ByteBuffer received() {
    return inputBytes;
  }

  /** Takes from the queue as much as the socket has room for. Returns 0, even if some is left. */
  public int send(int fd, ByteQueue queue) {
    return send(fd, queue, false, true);
  }

  /**
   * The same, but it says only whether the stream still works, and so leaves no garbage.
   *
   * @param last also ends the stream, in the same packet as the last bytes
   */
  public boolean reply(int fd, ByteQueue queue, boolean last) {
    return send(fd, queue, last, false) == 0;
  }

  private int send(int fd, ByteQueue queue, boolean last, boolean needsTheError) {
    int flags = last ? MSG_NOSIGNAL | MSG_MORE : MSG_NOSIGNAL;
    while (!queue.isEmpty()) {
      int length = queue.copyTo(output, 0, BUFFER_BYTES);
      // A socket tells its error once. A second try learns only that the stream is broken.
      int count =
          needsTheError
              ? linux.call(Call.SENDTO, fd, output.address(), length, flags, 0)
              : linux.callRepeatable(Call.SENDTO, fd, output.address(), length, flags, 0);
      if (count < 0) {
        return count == -Linux.EAGAIN ? 0 : count;
      }
      queue.drop(count);
      if (last && queue.isEmpty()) {
        // A close would send them too, but not if a byte is unread: then it drops them and resets.
        Linux.callBlind(Call.SHUTDOWN, fd, SHUT_WR, 0, 0, 0);
      }
    }
    return 0;
  }

  /** For a socket that no {@link Poller} watches. */
  public void close(int fd) {
    linux.call(Call.CLOSE, fd);
  }

  /** Tells the kernel how long an address it may write. */
  private long room() {
    integers.set(JAVA_INT, 0, Addresses.BYTES);
    return integers.address();
  }
}
