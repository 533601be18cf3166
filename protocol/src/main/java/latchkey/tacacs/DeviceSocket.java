package latchkey.tacacs;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import latchkey.linux.ByteQueue;
import latchkey.linux.Linux;
import latchkey.linux.Poller;
import latchkey.linux.Ring;
import latchkey.linux.Sockets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one socket to a {@link Connection}.
 *
 * <p>What the connection asks for is done in the next {@link #write}. So replies share a system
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
  private long heldBytes;
  private long waitedMs;
  private long emptiedAtMs = Long.MIN_VALUE;

  /** The same, but from before the oldest byte that has not been decided. */
  private long emptyAtMs = Long.MIN_VALUE;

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
    worker.batch.add(this);
  }

  void checkTime() {
    run(connection::checkTime);
    write();
  }

  @Override
  public void execute(Runnable task) {
    worker.poller.execute(
        () -> {
          if (!connection.awaitsInput()) {
            // Nobody watched the socket. A close over unread bytes resets the connection.
            read(worker.spare);
            decide(worker.spare);
          }
          run(task);
          write();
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

  @Override
  public Deadlines deadlines() {
    return worker.deadlines;
  }

  @Override
  public long waitedMs() {
    return waitedMs;
  }

  @Override
  public long emptyAtMs() {
    return emptyAtMs;
  }

  @Override
  public boolean hasPeerClosed() {
    return worker.sockets.hasPeerClosed(fd);
  }

  /** Takes what the kernel holds, for {@link #decide}. Most fits in the space, which is lent. */
  void read(ByteBuffer space) {
    space.limit(0);
    if (closing) {
      return;
    }
    long askedAtMs = monotonicMs(); // First, since a pause may follow the read.
    int count = worker.sockets.receive(fd);
    if (count > 0) {
      emptyAtMs = unread.isEmpty() ? emptiedAtMs : emptyAtMs;
      emptiedAtMs = count < Sockets.BUFFER_BYTES ? askedAtMs : emptiedAtMs;
      if (unread.isEmpty() && count <= space.capacity()) {
        space.clear().put(worker.sockets.received()).flip();
      } else {
        unread.add(worker.sockets.received());
      }
      waitedMs = worker.waitedMs(fd, monotonicMs());
    } else if (count == 0) {
      inputEnded = true;
    } else if (count != -Linux.EAGAIN) {
      close();
    }
  }

  /** With the space that {@link #read} had. */
  void decide(ByteBuffer space) {
    try {
      if (!closing) {
        offer(space);
      }
    } catch (RuntimeException e) {
      fail(e);
    }
    // Replies mostly leave in this turn, and are counted if they do not.
    if (!unread.isEmpty() || connection.heldBytes() > 0) {
      account();
    }
  }

  /** The last reply is left to {@link #write}, to share a packet with the close. */
  void addTo(Ring ring) {
    if (!closing) {
      ring.add(fd, unsent);
    }
  }

  /** Does what the connection has asked for since the last call. */
  void write() {
    if (closed) {
      return;
    }
    flush();
    try {
      if (!closing) {
        watch();
      }
    } catch (RuntimeException e) {
      fail(e);
    }
    if (closing) {
      closed = true;
      worker.admission.release(sender);
      worker.poller.close(fd);
    }
    account();
  }

  /** Notes what this connection holds, and closes connections until the thread is within bounds. */
  private void account() {
    long bytes = closed ? 0 : connection.heldBytes() + unread.heldBytes() + unsent.heldBytes();
    if (bytes == heldBytes) {
      return;
    }
    heldBytes = bytes;
    worker.holdings.set(this, connection.address(), bytes);
    while (!closed) {
      DeviceSocket surplus = worker.holdings.surplus();
      if (surplus == null) {
        return;
      }
      worker.clients.complain(surplus.connection.address(), "its connections hold too much memory");
      surplus.close();
      surplus.write();
    }
  }

  private void run(Runnable work) {
    if (closing) {
      return;
    }
    try {
      work.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void fail(RuntimeException e) {
    LOG.error("Closing the TACACS+ connection from {}", sender.getHostAddress(), e);
    close();
  }

  private void offer(ByteBuffer space) {
    if (inputEnded) {
      connection.endOfInput();
    } else if (space.hasRemaining()) {
      connection.receive(space);
      unread.add(space);
    } else if (!unread.isEmpty()) {
      ByteBuffer all = unread.peek();
      connection.receive(all);
      unread.drop(unread.size() - all.remaining());
    }
  }

  private void watch() {
    worker.poller.watch(fd, this, !inputEnded && connection.awaitsInput(), !unsent.isEmpty());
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
