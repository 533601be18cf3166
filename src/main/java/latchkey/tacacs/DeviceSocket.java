package latchkey.tacacs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** Joins one socket to a {@link Connection}. It joins the selector only if it has to wait. */
final class DeviceSocket implements Transport {
  private static final int MAX_UNSENT_BYTES = 256 * 1024;

  private final Worker worker;
  private final SocketChannel channel;
  private final InetAddress sender;
  private final Connection connection;
  private final ByteQueue unread = new ByteQueue();
  private final ByteQueue unsent = new ByteQueue();
  private @Nullable SelectionKey key;
  private boolean ended;
  private boolean closing;

  DeviceSocket(Worker worker, SocketChannel channel, InetAddress sender) {
    this.worker = worker;
    this.channel = channel;
    this.sender = sender;
    this.connection = new Connection(sender, worker.clients, this);
  }

  void read() {
    try {
      ByteBuffer in = worker.input.clear();
      if (channel.read(in) < 0) {
        ended = true;
        connection.endOfInput();
      } else if (unread.isEmpty()) {
        connection.receive(in.flip());
        unread.add(in);
      } else {
        unread.add(in.flip());
        ByteBuffer all = unread.peek();
        connection.receive(all);
        unread.drop(unread.size() - all.remaining());
      }
    } catch (IOException e) {
      release();
    }
    settle();
  }

  void checkTime() {
    connection.checkTime();
    settle();
  }

  void release() {
    if (channel.isOpen()) {
      worker.admission.release(sender);
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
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
  public void execute(Runnable task) {
    worker.execute(
        () -> {
          task.run();
          settle();
        });
  }

  @Override
  public long monotonicMs() {
    return Worker.nowMs();
  }

  private void settle() {
    try {
      if (!unsent.isEmpty()) {
        unsent.drop(channel.write(unsent.peek()));
      }
      if (unsent.size() > MAX_UNSENT_BYTES) {
        worker.clients.complain(sender, "it does not read its replies");
        closing = true;
      }
      int wanted =
          (ended ? 0 : SelectionKey.OP_READ) | (unsent.isEmpty() ? 0 : SelectionKey.OP_WRITE);
      if (closing || !channel.isOpen()) {
        release();
      } else if (key == null) {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        key = channel.register(worker.selector, wanted, this);
      } else {
        key.interestOps(wanted);
      }
    } catch (IOException e) {
      release();
    }
  }
}
