package latchkey.tacacs;

import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import latchkey.linux.ByteQueue;
import latchkey.linux.Poller;
import latchkey.linux.Ring;
import latchkey.linux.Sockets;
import latchkey.tacacs.Senders.Sender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one socket to a {@link Connection}.
 *
 * <p>What the connection asks for is done in the next {@link #write}. So replies share a system
 * call, and the last one shares a packet with the close. Once it is closed with nothing owed, its
 * worker uses it for another socket. A held one may pass to another worker while nothing is owed.
 */
final class DeviceSocket implements Transport, Poller.Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceSocket.class);

  /** A device that lets this many bytes of replies pile up behind a full socket is dropped. */
  private static final int MAX_UNSENT_BYTES = 256 * 1024;

  /** Holds a denial with its message, or a few permits. */
  private static final int OWN_REPLY_BYTES = 116;

  private final Connection connection;
  private final ByteQueue unread = new ByteQueue();
  private final ByteQueue unsent = new ByteQueue(OWN_REPLY_BYTES);
  private Worker worker;
  private int fd;
  private Sender sender;
  private long heldBytes;
  private long waitedMs;
  private long emptiedAtMs;

  /** The same, but from before the oldest byte that has not been decided. */
  private long emptyAtMs;

  private boolean inputEnded;
  private boolean closing;

  /** From here on the descriptor's number may be another socket's. */
  private boolean closed;

  DeviceSocket(Worker worker, int fd, Sender sender) {
    this.worker = worker;
    this.connection = new Connection(sender.address, worker.clients, this);
    open(fd, sender);
  }

  /** Forgets all about the last socket. */
  void open(int accepted, Sender from) {
    assert heldBytes == 0 && unread.isEmpty() && unsent.isEmpty();
    fd = accepted;
    sender = from;
    waitedMs = 0;
    emptiedAtMs = Long.MIN_VALUE;
    emptyAtMs = Long.MIN_VALUE;
    inputEnded = false;
    closing = false;
    closed = false;
    connection.open(from.address, from.client);
  }

  @Override
  public void ready() {
    worker.batch.add(this);
  }

  /** The device asks its next server, which is sooner than this one could pay what it owes. */
  void hangUp() {
    run(connection::endOfInput);
    close();
    write();
  }

  void checkTime() {
    run(connection::checkTime);
    write();
  }

  @Override
  public void execute(Runnable task) {
    worker.poller.execute(() -> resume(task));
  }

  @Override
  public void defer(Runnable task) {
    worker.defer(this, task);
  }

  /** Runs a task that was given to {@link #execute} or {@link #defer}. */
  void resume(Runnable task) {
    if (!connection.awaitsInput()) {
      // Nobody watched the socket. A close over unread bytes resets the connection.
      read(worker.spare);
      decide(worker.spare);
    }
    run(task);
    write();
  }

  @Override
  public Executor thread() {
    return worker.poller;
  }

  @Override
  public void send(ByteBuffer bytes) {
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
    int count = worker.sockets.receiveAny(fd);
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
    }
  }

  /** With the space that {@link #read} had. */
  void decide(ByteBuffer space) {
    closing |= worker.isToRefuse;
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
      unread.drop(unread.size());
      unsent.drop(unsent.size());
    }
    boolean isSpare = closed && connection.isSettled();
    account();
    if (isSpare) {
      worker.keepSpare(this);
    } else if (!closed && connection.isAtRest() && unread.isEmpty() && unsent.isEmpty()) {
      moveTo(worker.homeOf(fd));
    }
  }

  /** This thread must not touch it afterward. */
  private void moveTo(Worker home) {
    if (!home.equals(worker)) {
      assert heldBytes == 0;
      worker.poller.forget(fd);
      worker.admission.giveUp();
      home.receive(this);
    }
  }

  /** On its new thread. */
  void arriveAt(Worker home) {
    worker = home;
    worker.admission.takeOver();
    closing |= worker.isToRefuse;
    write();
  }

  int fd() {
    return fd;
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
    LOG.error("Closing the TACACS+ connection from {}", sender.address.getHostAddress(), e);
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
    if (!worker.sockets.reply(fd, unsent, closing)) {
      close();
    } else if (unsent.size() > MAX_UNSENT_BYTES) {
      worker.clients.complain(sender.address, "it does not read its replies");
      close();
    }
  }
}
