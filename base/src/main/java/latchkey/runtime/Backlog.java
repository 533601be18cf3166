package latchkey.runtime;

/**
 * How long work waits in one queue, once that queue has stood for a while. A burst or a pause that
 * is soon worked off counts for nothing. One thread writes, and any may read.
 */
public final class Backlog {
  /** A wait this short shows that the queue has been about empty. */
  public static final long PROMPT_MS = 25;

  private static final long STANDING_MS = 150;
  private static final long MEMORY_MS = 500;

  private boolean late;
  private long lateSinceMs;
  private volatile long notedAtMs;
  private volatile long standingMs;

  /** Notes the wait of some work that is being taken from the queue. */
  public void note(long waitedMs, long nowMs) {
    // Notes come far apart in the worst overloads. Work that waited through the gap bridges it.
    if (!late || nowMs - notedAtMs > MEMORY_MS + waitedMs) {
      lateSinceMs = nowMs;
    }
    late = waitedMs >= PROMPT_MS;
    notedAtMs = nowMs;
    standingMs = late && nowMs - lateSinceMs >= STANDING_MS ? waitedMs : 0;
  }

  /** 0 unless every wait has been long for a while, and still is. */
  public long ms(long nowMs) {
    long lastMs = standingMs;
    return nowMs - notedAtMs > MEMORY_MS + lastMs ? 0 : lastMs;
  }
}
