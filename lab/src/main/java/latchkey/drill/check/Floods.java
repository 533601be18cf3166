package latchkey.drill.check;

import java.util.List;
import java.util.stream.IntStream;
import latchkey.drill.history.Change;

/** When each region was taking in a mark flood: the test of P10. */
final class Floods {
  private Floods() {}

  /**
   * From a flood's submission, or from the heal if the region was cut, until the sweep has had
   * time.
   */
  static List<Spans> reconciling(Cluster cluster, Marks marks) {
    var floods =
        marks.changes().stream()
            .filter(change -> change.origin() == Change.Origin.FLOOD && change.isSaved())
            .toList();
    return IntStream.range(0, cluster.run.regions().size())
        .mapToObj(cluster::region)
        .map(region -> Spans.union(floods.stream().map(change -> reconciling(region, change))))
        .toList();
  }

  private static Span reconciling(Region region, Submission change) {
    long healUs = region.outageDelaying(change.savedUs()).map(Span::toUs).orElse(Long.MIN_VALUE);
    return new Span(
        Math.max(change.submittedUs(), healUs), Math.max(change.savedUs(), healUs) + Times.TO_HEAL);
  }
}
