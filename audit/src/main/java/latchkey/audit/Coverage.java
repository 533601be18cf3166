package latchkey.audit;

import java.util.List;
import latchkey.audit.Members.Member;
import org.jspecify.annotations.Nullable;

/**
 * A store member's judgement of whether its region's records are on two members each, and so of
 * whose silence leaves a search short. One loop looks, and any thread may ask.
 */
final class Coverage {
  private final Members members;

  /** What was on only one member at the last look, and at both of the last two. */
  private Ranges single = Ranges.NONE;

  private Ranges singleTwice = Ranges.NONE;

  /** What has been on only one member ever since all had first been heard. */
  private @Nullable Ranges unfilled;

  private volatile boolean refilling = true;
  private volatile List<String> spare = List.of();

  Coverage(Members members) {
    this.members = members;
  }

  boolean isRefilling() {
    return refilling;
  }

  /** The other members that are known to hold nothing which those that answer lack. */
  List<String> spare() {
    return spare;
  }

  /** Call it just after the members were polled, with what this one holds and what is short. */
  void look(Ranges held, Ranges shortfall, Ranges expired) {
    Ranges now = members.heldByOne(shortfall, Member::answers).plus(held.within(shortfall));
    Ranges unreachable = shortfall.minus(now);
    now = members.all.stream().map(it -> it.expired).reduce(now.minus(expired), Ranges::minus);
    Ranges overdue = now.within(singleTwice); // newer records are on their way
    singleTwice = now.within(single);
    single = now;
    boolean heardAll = members.unheard() == 0;
    if (heardAll) {
      unfilled = unfilled == null ? now : unfilled.within(now);
      refilling = !unfilled.isEmpty();
    }
    Ranges lacking = unfilled == null ? now : overdue.plus(unfilled);
    spare =
        members.all.stream()
            .filter(it -> it.stock != null)
            .filter(
                it ->
                    it.answers()
                        ? !it.held().overlaps(lacking)
                        : !it.lastHeld().overlaps(unreachable.minus(it.expired)))
            .map(it -> it.holder.id())
            .toList();
  }
}
