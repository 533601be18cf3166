package latchkey.audit;

import java.util.List;
import java.util.Optional;
import latchkey.wire.Since;

/**
 * A member's stock, as the difference from a base that seldom changes. Its size therefore does not
 * grow with the member's history.
 *
 * @param news whose ranges are only those that the base lacks
 * @param gone what the base has and the member no longer does
 * @param base left out if the caller has it
 * @param expired what it has found to be past the retention and unclaimed, and does not repair
 * @param owed as in {@link Holding}
 * @param machine the same for all the processes that one kernel runs
 * @param unfinished as in {@link Writers}. Only another holder of copies needs it
 */
record Report(
    Stock news,
    Ranges gone,
    long baseId,
    Optional<Base> base,
    Ranges expired,
    long owed,
    List<Tail> tails,
    String machine,
    @Since(4) List<String> unfinished) {
  /**
   * The claims come with it, so that they outlive the members that a server told.
   *
   * @param heard as in {@link Writers}
   */
  record Base(Ranges held, List<Claims.Claim> claims, @Since(4) List<String> heard) {}

  Stock stock(Ranges baseHeld) {
    return news.with(baseHeld.minus(gone).plus(news.held()));
  }
}
