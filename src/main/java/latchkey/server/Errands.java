package latchkey.server;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import latchkey.runtime.Loop;

/** Tasks that can wait, so that one waking of the loop serves many. Any thread may add one. */
final class Errands {
  private final Loop loop;
  private final long delayMs;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean due = new AtomicBoolean();

  Errands(Loop loop, long delayMs) {
    this.loop = loop;
    this.delayMs = delayMs;
  }

  /** Runs the task on the loop, within about the delay. */
  void add(Runnable task) {
    waiting.add(task);
    if (!due.getAndSet(true)) {
      loop.schedule(delayMs, this::runAll);
    }
  }

  private void runAll() {
    // Lowered first, so a task is either found below or schedules another run.
    due.set(false);
    for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
      task.run();
    }
  }
}
