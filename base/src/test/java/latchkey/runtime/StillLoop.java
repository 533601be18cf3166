package latchkey.runtime;

/** Runs tasks at once, on clocks that stand still. A timer runs only when the test says. */
public final class StillLoop implements Loop {
  private final long wallMs;
  private long monotonicMs;
  private Runnable newestTimer;

  public StillLoop(long wallMs) {
    this.wallMs = wallMs;
  }

  /** Moves the monotonic clock, and runs nothing. */
  public void skip(long ms) {
    monotonicMs += ms;
  }

  public void runNewestTimer() {
    newestTimer.run();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    newestTimer = task;
    return () -> {};
  }

  @Override
  public long monotonicMs() {
    return monotonicMs;
  }

  @Override
  public long wallMs() {
    return wallMs;
  }
}
