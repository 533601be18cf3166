package latchkey.store.shells;

import java.util.List;

/**
 * How far a box's clock is ahead of the shard's, as a stop record that came at once has shown. It
 * tells a timely record from a late one. The clock may be set, so it serves only for guesses.
 *
 * @param box as a line has it
 */
record DeviceClock(String box, long aheadMs) {
  /** Two records that come at once differ by rounding, and by the time that they take. */
  private static final long TOLERANCE_MS = 2000;

  /** The record that showed the clock may itself have taken 3 s. */
  static final long TIMELY_MS = 3000 + TOLERANCE_MS;

  /** Of a network's boxes, those that were read last. */
  private static final int MOST_BOXES = 64;

  /** What the record would show if it had come at once. */
  static DeviceClock readFrom(String box, Report record) {
    return new DeviceClock(box, 1000 * record.times().madeS() - record.arrivedAtMs());
  }

  boolean agreesWith(List<DeviceClock> known) {
    return known.stream()
        .anyMatch(it -> it.box.equals(box) && Math.abs(it.aheadMs - aheadMs) <= TOLERANCE_MS);
  }

  List<DeviceClock> replacingItsBoxIn(List<DeviceClock> known) {
    List<DeviceClock> others = Lists.keeping(known, it -> !it.box.equals(box));
    return Lists.plus(others.size() < MOST_BOXES ? others : Lists.without(others, 0), this);
  }
}
