package latchkey.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A period of which a region no longer has all its records.
 *
 * @param fromMs 0 if it is not known when that began
 */
public record Gap(String region, long fromMs, long untilMs) {
  /** In order, with those that touch made one. */
  static List<Gap> merged(List<Gap> gaps) {
    var order = Comparator.comparing(Gap::region).thenComparingLong(Gap::fromMs);
    var merged = new ArrayList<Gap>();
    for (Gap gap : gaps.stream().sorted(order).toList()) {
      if (!merged.isEmpty()
          && merged.getLast().region.equals(gap.region)
          && merged.getLast().untilMs >= gap.fromMs) {
        Gap last = merged.removeLast();
        merged.add(new Gap(gap.region, last.fromMs, Math.max(last.untilMs, gap.untilMs)));
      } else {
        merged.add(gap);
      }
    }
    return merged;
  }
}
