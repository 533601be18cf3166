package latchkey.linux;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A daemon thread that owns a {@link Poller}, and takes turns at it until it is stopped. */
public final class PollingThread {
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(1);

  private final Poller poller;
  private final Thread thread;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private boolean stopping;

  /**
   * @param turn polls once, and runs the poller's tasks
   * @param release runs on the thread as it ends, before the poller closes
   */
  public PollingThread(String name, Poller poller, Runnable turn, Runnable release) {
    this.poller = poller;
    thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> run(turn, release));
  }

  public void start() {
    thread.start();
  }

  public boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  /** Returns once the poller has closed its descriptors, or after a second. */
  public void stop() {
    poller.execute(() -> stopping = true);
    try {
      thread.join(STOP_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Completes once it uses no descriptor. On full CPUs that can be well after {@link #stop}. */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  private void run(Runnable turn, Runnable release) {
    try {
      while (!stopping) {
        turn.run();
      }
    } finally {
      try (poller) {
        release.run();
      } finally {
        ended.complete(null);
      }
    }
  }
}
