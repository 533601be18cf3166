package latchkey.drill.load.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One thread's connections to one server's API. A request waits for a free one: a new connection
 * for each would answer a slow server with a storm of TLS handshakes, and keep it slow.
 */
final class Connections {
  private static final int MOST = 48;

  /** A request that is waiting its turn. */
  interface Waiter {
    /** Sends it and later calls {@link #free}, or declines because it has waited too long. */
    boolean send();
  }

  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private int busy;

  void use(Waiter waiter) {
    waiting.add(waiter);
    sendWaiting();
  }

  void free() {
    busy--;
    sendWaiting();
  }

  private void sendWaiting() {
    while (busy < MOST && !waiting.isEmpty()) {
      if (waiting.remove().send()) {
        busy++;
      }
    }
  }
}
