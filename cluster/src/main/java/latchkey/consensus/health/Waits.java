package latchkey.consensus.health;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The times in which a question that was not answered promptly was waiting. A later question's
 * answer ends the wait for all before it. For one thread at a time.
 */
final class Waits {
  private record Span(long fromMs, long toMs) {}

  private final long promptMs;
  private final long windowMs;
  private final Deque<Long> askedAtMs = new ArrayDeque<>();

  /** In order, and none overlaps the next. */
  private final Deque<Span> ended = new ArrayDeque<>();

  Waits(long promptMs, long windowMs) {
    this.promptMs = promptMs;
    this.windowMs = windowMs;
  }

  void asked(long nowMs) {
    askedAtMs.add(nowMs);
  }

  void answered(long questionAtMs, long nowMs) {
    Long oldestMs = askedAtMs.peekFirst();
    if (oldestMs != null && oldestMs <= questionAtMs && nowMs - oldestMs > promptMs) {
      ended.add(waitSince(oldestMs, nowMs));
    }
    askedAtMs.removeIf(atMs -> atMs <= questionAtMs);
  }

  /** How much of the last window was spent waiting, counting from {@code sinceMs} at most. */
  long ms(long sinceMs, long nowMs) {
    long fromMs = Math.max(sinceMs, nowMs - windowMs);
    ended.removeIf(span -> span.toMs() <= fromMs);
    long sumMs = 0;
    for (Span span : ended) {
      sumMs += span.toMs() - Math.max(span.fromMs(), fromMs);
    }
    Long oldestMs = askedAtMs.peekFirst();
    if (oldestMs != null && nowMs - Math.max(oldestMs, sinceMs) > promptMs) {
      sumMs += nowMs - Math.max(waitSince(oldestMs, nowMs).fromMs(), fromMs);
    }
    return sumMs;
  }

  private Span waitSince(long questionAtMs, long nowMs) {
    Span last = ended.peekLast();
    return new Span(last == null ? questionAtMs : Math.max(questionAtMs, last.toMs()), nowMs);
  }
}
