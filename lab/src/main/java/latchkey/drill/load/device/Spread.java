package latchkey.drill.load.device;

import java.util.stream.IntStream;

/**
 * One round of probes, cut into bursts that are evenly spaced over a span of time.
 *
 * <p>A login's first round starts at a random moment within one gap, and with a random burst. So
 * each server's first probe falls anywhere in the span with equal chance, just as if the whole
 * round came at one random moment of it. Later probes follow at the round's own period.
 */
record Spread(int servers, long spanUs) {
  private static final int MOST_AT_ONCE = 16;

  int bursts() {
    return Math.max(1, Math.ceilDiv(servers, MOST_AT_ONCE));
  }

  long gapUs() {
    return spanUs / bursts();
  }

  /** The places of a burst's servers among those of the region. */
  IntStream slotsOf(int burst) {
    return IntStream.range(servers * burst / bursts(), servers * (burst + 1) / bursts());
  }
}
