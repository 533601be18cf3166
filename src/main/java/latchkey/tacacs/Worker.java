package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One thread, its listening socket, and the connections that it accepted. */
final class Worker {
  private static final int ACCEPTS_PER_TURN = 256;
  private static final long SWEEP_MS = 1000;

  final Selector selector = Selector.open();
  final ByteBuffer input = ByteBuffer.allocateDirect(Packet.MAX_BYTES);
  final Clients clients;
  final Admission admission;
  private final ServerSocketChannel port;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile boolean stopping;

  Worker(String name, ServerSocketChannel port, Clients clients, Admission admission)
      throws IOException {
    this.port = port;
    this.clients = clients;
    this.admission = admission;
    port.register(selector, SelectionKey.OP_ACCEPT);
    Thread.ofPlatform().name(name).daemon().start(this::run);
  }

  static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  void execute(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  void stop() {
    stopping = true;
    selector.wakeup();
  }

  private void run() {
    try (selector;
        port) {
      for (long sweepAtMs = nowMs(); !stopping; ) {
        selector.select(this::serve, SWEEP_MS);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
          task.run();
        }
        if (nowMs() >= sweepAtMs) {
          sweepAtMs = nowMs() + SWEEP_MS;
          sockets().forEach(DeviceSocket::checkTime);
        }
      }
      sockets().forEach(DeviceSocket::release);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<DeviceSocket> sockets() {
    return selector.keys().stream()
        .filter(key -> key.attachment() != null)
        .map(key -> (DeviceSocket) key.attachment())
        .toList();
  }

  private void serve(SelectionKey key) {
    if (key.attachment() instanceof DeviceSocket socket) {
      socket.read();
      return;
    }
    try {
      SocketChannel channel;
      for (int i = 0; i < ACCEPTS_PER_TURN && (channel = port.accept()) != null; i++) {
        InetAddress sender = channel.socket().getInetAddress();
        if (admission.admit(sender)) {
          channel.configureBlocking(false);
          new DeviceSocket(this, channel, sender).read();
        } else {
          channel.close();
        }
      }
    } catch (IOException e) {
      clients.complain(port.socket().getInetAddress(), "cannot accept: " + e);
    }
  }
}
