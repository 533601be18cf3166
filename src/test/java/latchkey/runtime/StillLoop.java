package latchkey.runtime;

/** Runs tasks at once, on clocks that stand still. A timer runs only when the test says. */
public final class StillLoop implements Loop {
  private final long wallMs;
  private Runnable newestTimer;

  public StillLoop(long wallMs) {
    this.wallMs = wallMs;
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
    return 0;
  }

  @Override
  public long wallMs() {
    return wallMs;
  }
}
