package latchkey.audit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import latchkey.audit.Members.Member;
import latchkey.runtime.Loop;

/**
 * A store member's knowledge of the records that servers have sent to only one member so far. If
 * that member falls silent, only their server knows of them. For the loop alone.
 */
final class Stragglers {
  /** A server that has not polled for so long has stopped writing. */
  private static final long GONE_MS = 2500;

  private static final int MOST_KEPT = 16;

  private record Heard(long atMs, Unshared unshared) {}

  private final Loop loop;
  private final Members members;
  private final Map<String, Deque<Heard>> servers = new HashMap<>();
  private Ranges held = Ranges.NONE;

  Stragglers(Loop loop, Members members) {
    this.loop = loop;
    this.members = members;
  }

  void hear(String server, Unshared unshared) {
    Deque<Heard> heard = servers.computeIfAbsent(server, _ -> new ArrayDeque<>());
    heard.add(new Heard(loop.monotonicMs(), unshared));
    if (heard.size() > MOST_KEPT) {
      heard.remove();
    }
  }

  void holds(Ranges held) {
    this.held = held;
  }

  /** Whether members that answered now hold all that was acknowledged when the search began. */
  boolean dispels(Doubt doubt) {
    return servers.values().stream()
        .allMatch(heard -> wroteNothingUnseen(heard.getLast(), doubt) || hasShared(heard, doubt));
  }

  /** What a member has reported is {@link Coverage}'s to judge. */
  private boolean wroteNothingUnseen(Heard last, Doubt doubt) {
    return members.all.stream()
        .filter(it -> doubt.isAbout(it.holder.id()))
        .allMatch(
            it ->
                last.unshared().neighbours().contains(it.holder.id())
                    || it.wasHeardAfter(last.atMs() + GONE_MS));
  }

  /** The first word after the search began may have been on its way by then. */
  private boolean hasShared(Deque<Heard> heard, Doubt doubt) {
    long beganMs = loop.monotonicMs() - doubt.ageMs();
    return heard.stream()
        .filter(it -> it.atMs() > beganMs)
        .skip(1)
        .map(it -> it.unshared().records().minus(held))
        .anyMatch(rest -> members.heldByOne(rest, it -> answered(it, doubt)).containsAll(rest));
  }

  private static boolean answered(Member member, Doubt doubt) {
    return member.answers() && !doubt.silent().contains(member.holder.id());
  }
}
