package latchkey.tacacs;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import latchkey.linux.ByteQueue;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one socket to a {@link Connection}.
 *
 * <p>What the connection asks for in one step is done when the step ends. So replies share a system
 * call, and the last one shares a packet with the close.
 */
final class DeviceSocket implements Transport, Poller.Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceSocket.class);

  /** A device that lets this many bytes of replies pile up behind a full socket is dropped. */
  private static final int MAX_UNSENT_BYTES = 256 * 1024;

  private final Worker worker;
  private final int fd;
  private final InetAddress sender;
  private final Connection connection;
  private final ByteQueue unread = new ByteQueue();
  private final ByteQueue unsent = new ByteQueue();
  private boolean inputEnded;
  private boolean closing;

  /** From here on the descriptor's number may be another socket's. */
  private boolean closed;

  DeviceSocket(Worker worker, int fd, InetAddress sender) {
    this.worker = worker;
    this.fd = fd;
    this.sender = sender;
    this.connection = new Connection(sender, worker.clients, this);
  }

  @Override
  public void ready() {
    step(this::read);
  }

  void checkTime() {
    step(connection::checkTime);
  }

  @Override
  public void execute(Runnable task) {
    worker.poller.execute(
        () -> {
          if (!connection.awaitsInput()) {
            // Nobody watched the socket. A close over unread bytes resets the connection.
            ready();
          }
          step(task);
        });
  }

  @Override
  public void send(byte[] bytes) {
    if (!closing) {
      unsent.add(bytes);
    }
  }

  @Override
  public void close() {
    closing = true;
  }

  @Override
  public long monotonicMs() {
    return Worker.monotonicMs();
  }

  private void step(Runnable work) {
    if (closed) {
      return;
    }
    try {
      work.run();
      flush();
      if (!closing) {
        worker.poller.watch(fd, this, !inputEnded && connection.awaitsInput(), !unsent.isEmpty());
      }
    } catch (RuntimeException e) {
      LOG.error("Closing the TACACS+ connection from {}", sender.getHostAddress(), e);
      closing = true;
    }
    if (closing) {
      closed = true;
      worker.admission.release(sender);
      worker.poller.close(fd);
    }
  }

  private void read() {
    int count = worker.sockets.receive(fd);
    if (count > 0) {
      offer(worker.sockets.received());
    } else if (count == 0) {
      inputEnded = true;
      connection.endOfInput();
    } else if (count != -Linux.EAGAIN) {
      close();
    }
  }

  private void offer(ByteBuffer received) {
    if (unread.isEmpty()) {
      connection.receive(received);
      unread.add(received);
    } else {
      unread.add(received);
      ByteBuffer all = unread.peek();
      connection.receive(all);
      unread.drop(unread.size() - all.remaining());
    }
  }

  private void flush() {
    if (worker.sockets.send(fd, unsent, closing) < 0) {
      close();
    } else if (unsent.size() > MAX_UNSENT_BYTES) {
      worker.clients.complain(sender, "it does not read its replies");
      close();
    }
  }
}
