package latchkey.runtime;

/**
 * Notices that this machine may have been suspended. The monotonic clock stands still then, and the
 * wall clock is set forward on waking. A wall clock that is merely put right looks the same, and
 * costs one renewal of a lease. Any thread may ask.
 */
public final class Suspensions {
  /** A lease leaves more than this of the time that P6 allows. */
  private static final long SHORTEST_MS = 200;

  private final Loop loop;
  private volatile long offsetMs;
  private volatile long noticedAtMs = Long.MIN_VALUE;

  public Suspensions(Loop loop) {
    this.loop = loop;
    offsetMs = loop.wallMs() - loop.monotonicMs();
  }

  /** Whether more time may have passed since then than the monotonic clock shows. */
  public boolean anySince(long monotonicMs) {
    if (Math.abs(loop.wallMs() - loop.monotonicMs() - offsetMs) >= SHORTEST_MS) {
      lookAgain();
    }
    return monotonicMs <= noticedAtMs;
  }

  /** The thread may have been paused between its two readings. */
  private synchronized void lookAgain() {
    long nowMs = loop.monotonicMs();
    long gainedMs = loop.wallMs() - nowMs - offsetMs;
    if (gainedMs >= SHORTEST_MS) {
      noticedAtMs = nowMs;
    }
    offsetMs += gainedMs;
  }
}
