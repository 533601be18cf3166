package latchkey.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** The longest that some repeated step has taken lately. For one thread at a time. */
public final class Slowest {
  private record Step(long endedAtMs, long tookMs) {}

  private final long memoryMs;

  /** Each took longer than all that follow it, so the first is the longest. */
  private final Deque<Step> steps = new ArrayDeque<>();

  /** No question may reach back further than {@code memoryMs}. */
  public Slowest(long memoryMs) {
    this.memoryMs = memoryMs;
  }

  public void add(long beganAtMs, long endedAtMs) {
    long tookMs = endedAtMs - beganAtMs;
    while (!steps.isEmpty() && steps.getLast().tookMs() <= tookMs) {
      steps.removeLast();
    }
    steps.add(new Step(endedAtMs, tookMs));
    while (steps.getFirst().endedAtMs() < endedAtMs - memoryMs) {
      steps.removeFirst();
    }
  }

  /** Of the steps that ended at this time or later, or 0 if none did. */
  public long msSince(long sinceMs) {
    for (Step step : steps) {
      if (step.endedAtMs() >= sinceMs) {
        return step.tookMs();
      }
    }
    return 0;
  }
}
