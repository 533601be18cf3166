package latchkey.runtime;

/** How far behind a loop is, measured only while somebody asks. Any thread may ask. */
public final class Lag {
  private static final long PROBE_GAP_MS = 20;

  private final Loop loop;
  private volatile boolean probing;
  private volatile long probedAtMs = Long.MIN_VALUE / 2;

  public Lag(Loop loop) {
    this.loop = loop;
  }

  /** How long a task that the loop has not yet run has waited; 0 if none is known. */
  public long ms() {
    long nowMs = loop.monotonicMs();
    if (probing) {
      return Math.max(0, nowMs - probedAtMs);
    }
    if (nowMs - probedAtMs >= PROBE_GAP_MS) {
      probedAtMs = nowMs;
      probing = true;
      loop.execute(() -> probing = false);
    }
    return 0;
  }
}
