package latchkey.lab.wan;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;

/** One relayed connection: the dialler's socket, the target's, and a flow each way. */
final class Connection {
  private static final Duration REDIAL_PERIOD = Duration.ofMillis(50);
  private static final int CONNECT_TIMEOUT_MS = 10_000;

  private final Socket dialler;
  private final InetSocketAddress address;
  private final Gate out;
  private final Gate back;
  private final Flow requests;
  private final Flow replies;

  Connection(Socket dialler, InetSocketAddress address, Gate out, Gate back, Duration delay) {
    this.dialler = dialler;
    this.address = address;
    this.out = out;
    this.back = back;
    requests = new Flow(out, delay);
    replies = new Flow(back, delay);
  }

  void start() {
    spawn(() -> requests.readFrom(dialler));
    spawn(this::dial);
  }

  /** A handshake needs both directions, so until then the target never hears of the dialler. */
  private void dial() throws InterruptedException {
    while (!out.isOpen() || !back.isOpen()) {
      Thread.sleep(REDIAL_PERIOD);
      if (dialler.isClosed()) {
        return;
      }
    }
    spawn(() -> replies.deliverTo(dialler));
    try (var target = new Socket()) {
      dialler.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      target.connect(address, CONNECT_TIMEOUT_MS);
      spawn(() -> requests.deliverTo(target));
      replies.readFrom(target);
    } catch (IOException e) {
      replies.end();
    }
  }

  private static void spawn(Task task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private interface Task {
    void run() throws InterruptedException;
  }
}
