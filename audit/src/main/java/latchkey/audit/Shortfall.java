package latchkey.audit;

import java.util.List;

/**
 * The records of a region that are not on two members which answer. Nearly all of its history is,
 * so each update judges only what was short before and what some machine has gained or lost since.
 */
final class Shortfall {
  /** What one machine holds, and whether that counts as a member's copy. */
  record Share(Ranges held, boolean counts) {}

  private List<Share> last = List.of();
  private Ranges lacking = Ranges.NONE;

  /** The machines must come in the same order each time, unless there are more of them. */
  Ranges update(List<Share> shares) {
    Ranges doubtful = lacking;
    for (int i = 0; i < shares.size(); i++) {
      Share now = shares.get(i);
      Share before = last.size() != shares.size() ? new Share(Ranges.NONE, false) : last.get(i);
      doubtful =
          now.counts() == before.counts()
              ? doubtful.plus(now.held().minus(before.held())).plus(before.held().minus(now.held()))
              : doubtful.plus(now.held()).plus(before.held());
    }
    Ranges anywhere = Ranges.NONE;
    Ranges once = Ranges.NONE;
    Ranges twice = Ranges.NONE;
    for (Share share : shares) {
      Ranges held = share.held().within(doubtful);
      anywhere = anywhere.plus(held);
      if (share.counts()) {
        twice = twice.plus(held.within(once));
        once = once.plus(held);
      }
    }
    last = shares;
    lacking = anywhere.minus(twice);
    return lacking;
  }
}
