package latchkey.drill.report;

import org.HdrHistogram.IntCountsHistogram;

/** How long some requests took. */
final class Waits {
  private static final int DIGITS = 2;

  private final IntCountsHistogram waitsUs = new IntCountsHistogram(DIGITS);
  private long maxUs;

  void add(long waitUs) {
    waitsUs.recordValue(Math.max(0, waitUs));
    maxUs = Math.max(maxUs, waitUs);
  }

  void add(Waits other) {
    waitsUs.add(other.waitsUs);
    maxUs = Math.max(maxUs, other.maxUs);
  }

  boolean isEmpty() {
    return waitsUs.getTotalCount() == 0;
  }

  /** At most 1% above the true figure; 0 if there is no wait. */
  double percentileMs(double percent) {
    return Math.min(maxUs, waitsUs.getValueAtPercentile(percent)) / 1e3;
  }
}
