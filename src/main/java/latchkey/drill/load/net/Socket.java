package latchkey.drill.load.net;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static latchkey.drill.load.net.Linux.Call.BIND;
import static latchkey.drill.load.net.Linux.Call.CONNECT;
import static latchkey.drill.load.net.Linux.Call.READ;
import static latchkey.drill.load.net.Linux.Call.SENDTO;
import static latchkey.drill.load.net.Linux.Call.SETSOCKOPT;
import static latchkey.drill.load.net.Linux.Call.SOCKET;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import latchkey.drill.history.Answer;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing IPv4 socket on one {@link Reactor}. Its listener is never called from within a call.
 */
public final class Socket {
  /** What happens to a socket. */
  public interface Listener {
    /** One datagram, or the next bytes of a stream. */
    void received(byte[] bytes);

    /** The socket has closed by itself, which gives this answer to whatever waited on it. */
    void failed(Answer answer);
  }

  /** The transports, with Linux's numbers for their socket types. */
  public enum Transport {
    TCP(1),
    UDP(2);

    private final int type;

    Transport(int type) {
      this.type = type;
    }
  }

  private static final short AF_INET = 2;
  private static final int SOCKADDR_BYTES = 16;
  private static final int SOL_IP = 0;
  private static final int IP_BIND_ADDRESS_NO_PORT = 24;
  private static final int SOL_SOCKET = 1;
  private static final int SO_LINGER = 13;
  private static final int SOL_TCP = 6;
  private static final int TCP_NODELAY = 1;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final byte[] NOTHING = {};

  /** A quarter of the process's descriptors stay free for HTTPS connections and files. */
  private static final Semaphore DESCRIPTORS = new Semaphore(descriptorLimit() / 4 * 3);

  private final Reactor reactor;
  private final Poller poller;
  private final Listener listener;
  private int fd = -1;
  private boolean wanted = true;
  private byte[] unsent = NOTHING;

  /**
   * Starts to connect.
   *
   * @param source the address to send from. Without one, every connection shares this machine's
   *     address, whose ports TIME_WAIT would use up in seconds, so a close then resets.
   */
  public Socket(
      Reactor reactor,
      Transport transport,
      @Nullable InetAddress source,
      InetSocketAddress target,
      Listener listener) {
    this.reactor = reactor;
    this.poller = reactor.poller;
    this.listener = listener;
    if (!DESCRIPTORS.tryAcquire()) {
      fail(Answer.NOT_SENT);
      return;
    }
    Linux linux = poller.linux;
    int opened = linux.call(SOCKET, AF_INET, transport.type | Linux.NONBLOCK_CLOEXEC, 0);
    if (opened == -Linux.EMFILE) {
      DESCRIPTORS.release();
      fail(Answer.NOT_SENT);
      return;
    }
    fd = Linux.checked(SOCKET, opened);
    if (source == null) {
      switchOn(SOL_SOCKET, SO_LINGER);
    } else {
      // Leaves the port to connect(), which needs only the whole four-tuple to be free.
      switchOn(SOL_IP, IP_BIND_ADDRESS_NO_PORT);
      Linux.checked(BIND, linux.call(BIND, fd, address(source, 0), SOCKADDR_BYTES));
    }
    int result =
        linux.call(CONNECT, fd, address(target.getAddress(), target.getPort()), SOCKADDR_BYTES);
    poller.add(fd, this);
    if (result < 0 && result != -Linux.EINPROGRESS) {
      fail(result == -Linux.EADDRNOTAVAIL ? Answer.NOT_SENT : Answer.UNREACHED);
    }
  }

  /** For a connection that sends while earlier bytes are still unanswered. */
  public void sendWithoutDelay() {
    if (fd >= 0) {
      switchOn(SOL_TCP, TCP_NODELAY);
    }
  }

  /** Tries at once, because on loopback the handshake is over by the time connect() returns. */
  public void send(byte[] bytes) {
    if (fd < 0) {
      return;
    }
    if (unsent.length > 0) {
      int held = unsent.length;
      unsent = Arrays.copyOf(unsent, held + bytes.length);
      System.arraycopy(bytes, 0, unsent, held, bytes.length);
      return;
    }
    unsent = bytes;
    flush();
    if (unsent.length > 0) {
      poller.awaitWritable(fd, true);
    }
  }

  /** The listener hears nothing more. */
  public void close() {
    wanted = false;
    release();
  }

  void ready(boolean readable, boolean writable) {
    if (writable && unsent.length > 0) {
      flush();
      if (fd >= 0 && unsent.length == 0) {
        poller.awaitWritable(fd, false);
      }
    }
    if (readable && fd >= 0) {
      int count = poller.linux.call(READ, fd, poller.scratch.address(), poller.scratch.byteSize());
      if (count > 0) {
        listener.received(poller.scratch.asSlice(0, count).toArray(JAVA_BYTE));
      } else if (count != -Linux.EAGAIN) {
        failWithError(count);
      }
    }
  }

  private void flush() {
    int length = (int) Math.min(unsent.length, poller.scratch.byteSize());
    MemorySegment.copy(unsent, 0, poller.scratch, JAVA_BYTE, 0, length);
    int count = poller.linux.call(SENDTO, fd, poller.scratch.address(), length, MSG_NOSIGNAL, 0);
    if (count >= 0) {
      unsent = count == unsent.length ? NOTHING : Arrays.copyOfRange(unsent, count, unsent.length);
    } else if (count != -Linux.EAGAIN) {
      failWithError(count);
    }
  }

  private void failWithError(int result) {
    fail(result == -Linux.ECONNREFUSED ? Answer.UNREACHED : Answer.BROKEN);
  }

  private void fail(Answer answer) {
    release();
    reactor.after(
        0,
        () -> {
          if (wanted) {
            listener.failed(answer);
          }
        });
  }

  private void release() {
    unsent = NOTHING;
    if (fd >= 0) {
      poller.close(fd);
      fd = -1;
      DESCRIPTORS.release();
    }
  }

  /** The value is 1, followed by the 0 seconds that SO_LINGER also reads. */
  private void switchOn(int level, int option) {
    poller.scratch.set(JAVA_INT, 0, 1);
    poller.scratch.set(JAVA_INT, 4, 0);
    Linux.checked(
        SETSOCKOPT, poller.linux.call(SETSOCKOPT, fd, level, option, poller.scratch.address(), 8));
  }

  private long address(InetAddress host, int port) {
    if (!(host instanceof Inet4Address)) {
      throw new IllegalArgumentException("a drill's devices speak only IPv4, not to " + host);
    }
    poller.scratch.set(JAVA_SHORT, 0, AF_INET);
    poller.scratch.set(JAVA_SHORT, 2, Short.reverseBytes((short) port));
    MemorySegment.copy(host.getAddress(), 0, poller.scratch, JAVA_BYTE, 4, 4);
    return poller.scratch.address();
  }

  private static int descriptorLimit() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(system.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE);
  }
}
