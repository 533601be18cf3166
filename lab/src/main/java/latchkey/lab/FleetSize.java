package latchkey.lab;

import java.util.List;

/**
 * How many devices and principals to generate.
 *
 * @param regionShare the weight of each region among the devices
 * @param noFallback whether every device's record says {@code no_fallback: true}
 */
public record FleetSize(
    int devices, int engineers, int jobs, List<Double> regionShare, boolean noFallback) {
  public static final FleetSize DEFAULT = new FleetSize(42, 20, 20, List.of(1.0, 1.0, 1.0));

  /** Far more than ten carriers have, and well within the loopback addresses. */
  private static final int MAX_COUNT = 2_000_000;

  public FleetSize(int devices, int engineers, int jobs, List<Double> regionShare) {
    this(devices, engineers, jobs, regionShare, false);
  }

  public FleetSize {
    for (int count : List.of(devices, engineers, jobs)) {
      if (count < 0 || count > MAX_COUNT) {
        throw new IllegalArgumentException(
            "a lab takes 0 to " + MAX_COUNT + " each of devices, engineers and jobs, not " + count);
      }
    }
    if (regionShare.size() != 3
        || regionShare.stream().anyMatch(share -> !(share >= 0))
        || regionShare.stream().allMatch(share -> share == 0)) {
      throw new IllegalArgumentException("the regions need three shares, not " + regionShare);
    }
  }
}
