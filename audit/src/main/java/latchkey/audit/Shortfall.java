package latchkey.audit;

import java.util.HashMap;
import java.util.List;

/**
 * The records of a region that are not on two machines whose members answer. Nearly all of its
 * history is, so each update judges only what was short before and what some disk has gained or
 * lost since.
 */
final class Shortfall {
  /** What one process holds, where it runs, and whether that counts as a member's copy. */
  record Share(Ranges held, String machine, boolean counts) {}

  private List<Share> last = List.of();
  private Ranges lacking = Ranges.NONE;

  /** The processes must come in the same order each time, unless there are more of them. */
  Ranges update(List<Share> shares) {
    Ranges doubtful = lacking;
    for (int i = 0; i < shares.size(); i++) {
      Share now = shares.get(i);
      Share before = last.size() != shares.size() ? new Share(Ranges.NONE, "", false) : last.get(i);
      doubtful =
          now.counts() == before.counts() && now.machine().equals(before.machine())
              ? doubtful.plus(now.held().minus(before.held())).plus(before.held().minus(now.held()))
              : doubtful.plus(now.held()).plus(before.held());
    }
    Ranges anywhere = Ranges.NONE;
    for (Share share : shares) {
      anywhere = anywhere.plus(share.held().within(doubtful));
    }
    last = shares;
    lacking = anywhere.minus(onTwoMachines(doubtful, shares));
    return lacking;
  }

  static Ranges onTwoMachines(Ranges records, List<Share> shares) {
    var byMachine = new HashMap<String, Ranges>();
    for (Share share : shares) {
      if (share.counts()) {
        byMachine.merge(share.machine(), share.held().within(records), Ranges::plus);
      }
    }
    Ranges once = Ranges.NONE;
    Ranges twice = Ranges.NONE;
    for (Ranges held : byMachine.values()) {
      twice = twice.plus(held.within(once));
      once = once.plus(held);
    }
    return twice;
  }
}
