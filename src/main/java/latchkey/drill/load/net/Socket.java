package latchkey.drill.load.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import latchkey.drill.history.Answer;
import latchkey.linux.ByteQueue;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import latchkey.linux.Sockets;
import latchkey.linux.Sockets.Option;
import org.jspecify.annotations.Nullable;

/** An outgoing socket on one {@link Reactor}. Its listener is never called from within a call. */
public final class Socket implements Poller.Watcher {
  /** What happens to a socket. */
  public interface Listener {
    /** One datagram, or the next bytes of a stream. */
    void received(byte[] bytes);

    /** The socket has closed by itself, which gives this answer to whatever waited on it. */
    void failed(Answer answer);
  }

  /** A quarter of the process's descriptors stay free for HTTPS connections and files. */
  private static final Semaphore DESCRIPTORS = new Semaphore(Linux.openFileLimit() / 4 * 3);

  private final Reactor reactor;
  private final Poller poller;
  private final Sockets sockets;
  private final Listener listener;
  private final ByteQueue unsent = new ByteQueue();
  private int fd = -1;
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
    if (!DESCRIPTORS.tryAcquire()) {
      fail(Answer.NOT_SENT);
      return;
    }
    int opened = sockets.open(type, target.getAddress());
    if (opened == -Linux.EMFILE) {
      DESCRIPTORS.release();
      fail(Answer.NOT_SENT);
      return;
    }
    fd = Linux.checked("socket", opened);
    if (source == null) {
      sockets.set(fd, Option.RESET_ON_CLOSE);
    } else {
      sockets.set(fd, Option.PICK_PORT_ON_CONNECT);
      sockets.bind(fd, new InetSocketAddress(source, 0));
    }
    int result = sockets.connect(fd, target);
    poller.watch(fd, this, true, false);
    if (result < 0 && result != -Linux.EINPROGRESS) {
      fail(result == -Linux.EADDRNOTAVAIL ? Answer.NOT_SENT : Answer.UNREACHED);
    }
  }

  /** For a connection that sends while earlier bytes are still unanswered. */
  public void sendWithoutDelay() {
    if (fd >= 0) {
      sockets.set(fd, Option.NO_DELAY);
    }
  }

  /** Tries at once, because on loopback the handshake is over by the time connect() returns. */
  public void send(byte[] bytes) {
    if (fd >= 0) {
      unsent.add(bytes);
      flush();
    }
  }

  /** The listener hears nothing more. */
  public void close() {
    wanted = false;
    release();
  }

  @Override
  public void ready() {
    flush();
    if (fd < 0) {
      return;
    }
    int count = sockets.receive(fd);
    if (count > 0) {
      var bytes = new byte[count];
      sockets.received().get(bytes);
      listener.received(bytes);
    } else if (count != -Linux.EAGAIN) {
      failWithError(count);
    }
  }

  private void flush() {
    int result = sockets.send(fd, unsent, false);
    if (result < 0) {
      failWithError(result);
    } else {
      poller.watch(fd, this, true, !unsent.isEmpty());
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
    if (fd >= 0) {
      poller.close(fd);
      fd = -1;
      DESCRIPTORS.release();
    }
  }
}
