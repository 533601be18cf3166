package latchkey.audit.proof;

import java.util.Comparator;
import java.util.PriorityQueue;
import latchkey.runtime.Loop;

/** Runs its tasks and timers only while the test lets time pass. */
final class ManualLoop implements Loop {
  private record Task(long atMs, long number, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::number));
  private long nowMs;
  private long count;

  void advance(long ms) {
    long endMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.element().atMs() <= endMs) {
      nowMs = tasks.element().atMs();
      tasks.remove().work().run();
    }
    nowMs = endMs;
  }

  void crash() {
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable work) {
    var task = new Task(nowMs + delayMs, count++, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  @Override
  public long wallMs() {
    return nowMs;
  }
}
