package latchkey.drill.load.net;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import latchkey.drill.history.Answer;
import latchkey.drill.load.net.Descriptors.Descriptor;
import latchkey.linux.ByteQueue;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import latchkey.linux.Sockets;
import latchkey.linux.Sockets.Option;
import org.jspecify.annotations.Nullable;

/** An outgoing socket on one {@link Reactor}. Its listener is never called from within a call. */
public final class Socket {
  /** What happens to a socket. */
  public interface Listener {
    /** One datagram, or the next bytes of a stream. */
    void received(byte[] bytes);

    /** The socket has closed by itself, which gives this answer to whatever waited on it. */
    void failed(Answer answer);
  }

  private final Reactor reactor;
  private final Poller poller;
  private final Sockets sockets;
  private final Listener listener;
  private final ByteQueue unsent = new ByteQueue();
  private @Nullable Descriptor descriptor;
  private boolean reusable;
  private boolean answered;
  private boolean urgent;
  private boolean wanted = true;

  /**
   * Starts to connect.
   *
   * @param source the address to send from. Without one, every connection shares this machine's
   *     address, whose ports TIME_WAIT would use up in seconds, so a close then resets.
   */
  public Socket(
      Reactor reactor,
      Sockets.Type type,
      @Nullable InetAddress source,
      InetSocketAddress target,
      Listener listener) {
    this.reactor = reactor;
    this.poller = reactor.poller;
    this.sockets = reactor.sockets;
    this.listener = listener;
    // A process names all its devices in one way, so a spare has the option that this needs.
    reusable = type == Sockets.Type.TCP && target.getAddress() instanceof Inet4Address;
    descriptor = reusable ? reactor.descriptors.takeSpare() : null;
    if (descriptor == null) {
      Option option = source == null ? Option.RESET_ON_CLOSE : Option.PICK_PORT_ON_CONNECT;
      descriptor = reactor.descriptors.open(type, target.getAddress(), option);
    }
    if (descriptor == null) {
      fail(Answer.NOT_SENT);
      return;
    }
    descriptor.user = this;
    if (source != null) {
      sockets.bind(descriptor.fd, new InetSocketAddress(source, 0));
    }
    int result = sockets.connect(descriptor.fd, target);
    if (result < 0 && result != -Linux.EINPROGRESS) {
      fail(result == -Linux.EADDRNOTAVAIL ? Answer.NOT_SENT : Answer.UNREACHED);
    }
  }

  /** For a connection that sends while earlier bytes are still unanswered. */
  public void interleave() {
    reusable = false;
    if (descriptor != null) {
      sockets.set(descriptor.fd, Option.NO_DELAY);
    }
  }

  /** Tries at once, because on loopback the handshake is over by the time connect() returns. */
  public void send(byte[] bytes) {
    answered = false;
    unsent.add(bytes);
    flush();
  }

  /** While this is set, bytes are read as they come, and not on the thread's next tick. */
  public void setUrgent(boolean wanted) {
    if (descriptor != null && wanted != urgent) {
      urgent = wanted;
      if (urgent) {
        reactor.urgent.add(descriptor.fd);
      } else {
        reactor.urgent.remove(descriptor.fd);
      }
    }
  }

  /**
   * The listener hears nothing more. A request that is still unanswered is not taken back, so a
   * paused server finds it later.
   */
  public void close() {
    wanted = false;
    release(reusable && answered);
  }

  void ready() {
    flush();
    while (descriptor != null) {
      int count = reactor.reader.read(descriptor.fd);
      if (count == -Linux.EAGAIN) {
        return;
      }
      if (count > 0) {
        answered = true;
        reactor.deliverTo(listener);
      } else {
        failWithError(count);
      }
    }
  }

  private void flush() {
    if (descriptor == null || unsent.isEmpty()) {
      return;
    }
    int result = sockets.send(descriptor.fd, unsent);
    if (result < 0) {
      failWithError(result);
    } else {
      poller.watchEdges(descriptor.fd, descriptor, !unsent.isEmpty());
    }
  }

  private void failWithError(int result) {
    fail(result == -Linux.ECONNREFUSED ? Answer.UNREACHED : Answer.BROKEN);
  }

  private void fail(Answer answer) {
    release(false);
    reactor.after(
        0,
        () -> {
          if (wanted) {
            listener.failed(answer);
          }
        });
  }

  private void release(boolean keep) {
    if (descriptor == null) {
      return;
    }
    setUrgent(false);
    if (keep) {
      reactor.descriptors.keep(descriptor);
    } else {
      reactor.descriptors.close(descriptor);
    }
    descriptor = null;
  }
}
