package latchkey.drill.load.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One thread's connections to one server's API. A request waits for a free one: a new connection
 * for each would answer a slow server with a storm of TLS handshakes, and keep it slow. So their
 * number grows only as answers come, and halves when one is lost.
 */
final class Connections {
  static final int MOST = 128;

  /** A request that is waiting its turn. */
  interface Waiter {
    /** Sends it and later calls {@link #free}, or declines because it has waited too long. */
    boolean send();
  }

  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private final int least;
  private int allowed;
  private int busy;

  Connections(int least) {
    this.least = least;
    this.allowed = least;
  }

  void use(Waiter waiter) {
    waiting.add(waiter);
    sendWaiting();
  }

  void free(boolean answered) {
    allowed = Math.clamp(answered ? allowed + 1 : allowed / 2, least, MOST);
    busy--;
    sendWaiting();
  }

  private void sendWaiting() {
    while (busy < allowed && !waiting.isEmpty()) {
      if (waiting.remove().send()) {
        busy++;
      }
    }
  }
}
