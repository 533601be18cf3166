package latchkey.simulation.check;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.layout.Layout;
import latchkey.simulation.machine.Network;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** What one region really went through, which the promises make their deadlines depend on. */
final class Conditions {
  /** P6: a region has this long after it regains a majority. */
  static final long HEAL_MS = 10_000;

  /** How far a group's time may be from the true one. */
  static final long CLOCK_SLACK_MS = 1000;

  /** Its witness can ask two directory members that answer, over paths of normal speed. */
  final Timeline connected = new Timeline();

  /** All its store members and servers are ready. */
  final Timeline calm = new Timeline();

  /** Both calm and connected. */
  final Timeline confirming = new Timeline();

  /** No round that it sent within the ceiling can have found a majority. */
  final Timeline pastCeiling = new Timeline();

  /** No round that it has just sent can have found a majority. */
  final Timeline cutOff = new Timeline();

  /** Neither a path to a directory member nor such a member is slow. */
  final Timeline fast = new Timeline();

  private final World world;
  private final Region region;
  private final List<Node> nodes;
  private final List<Member> witness;

  /** When each path between regions was last open, and when each directory member last ran. */
  private final long[][] openMs = new long[Layout.REGIONS][Layout.REGIONS];

  private final long[] runningMs = new long[Layout.REGIONS];
  private final List<Long> shiftsMs = new ArrayList<>();
  private int reached = (1 << Layout.REGIONS) - 1;

  Conditions(World world, Region region) {
    this.world = world;
    this.region = region;
    nodes = world.nodes(region).stream().filter(node -> !world.directory().contains(node)).toList();
    witness = world.witness(region);
  }

  void sample() {
    long nowMs = world.scheduler().nowMs();
    Network network = world.network();
    int here = region.number();
    int reachedNow = 0;
    boolean anySlow = false;
    for (int there = 0; there < Layout.REGIONS; there++) {
      Member member = world.directory().get(there);
      boolean out = network.isOpen(here, there);
      boolean back = network.isOpen(there, here);
      boolean slow = network.isSlow(here, there) || network.isSlow(there, here);
      for (int to = 0; to < Layout.REGIONS; to++) {
        openMs[there][to] = network.isOpen(there, to) ? nowMs : openMs[there][to];
      }
      runningMs[there] = member.process().isRunning() ? nowMs : runningMs[there];
      anySlow |= slow || !member.machine().isWellConnected();
      reachedNow |= out && back && !slow && member.isReady() ? 1 << there : 0;
    }
    if (reachedNow != reached && (shiftsMs.isEmpty() || shiftsMs.getLast() != nowMs)) {
      shiftsMs.add(nowMs);
    }
    reached = reachedNow;
    boolean isConnected = Integer.bitCount(reached) >= 2 && witnessCanAsk();
    boolean isCalm = nodes.stream().allMatch(Node::isReady);
    long ceilingMs = world.settings().stalenessCeiling().toMillis();
    connected.set(nowMs, isConnected);
    calm.set(nowMs, isCalm);
    confirming.set(nowMs, isCalm && isConnected);
    pastCeiling.set(nowMs, nowMs - lastPossibleConfirmationMs() > ceilingMs + CLOCK_SLACK_MS);
    cutOff.set(nowMs, nowMs > lastPossibleConfirmationMs());
    fast.set(nowMs, !anySlow);
  }

  boolean isAtPeace() {
    long nowMs = world.scheduler().nowMs();
    return Integer.bitCount(reached) == Layout.REGIONS && calm.heldThroughout(nowMs, nowMs);
  }

  /** Whether each path from here is open and of normal speed. */
  boolean hasClearPaths() {
    Network network = world.network();
    return region.others().stream()
        .map(Region::number)
        .allMatch(
            there ->
                network.isOpen(region.number(), there) && !network.isSlow(region.number(), there));
  }

  /** How often the set of directory members that it reaches changed. */
  long shifts(long fromMs, long toMs) {
    return shiftsMs.stream().filter(atMs -> fromMs <= atMs && atMs <= toMs).count();
  }

  private boolean witnessCanAsk() {
    for (Member member : witness) {
      if (!member.machine().isWellConnected() && member.leads()) {
        return false;
      }
    }
    return true;
  }

  /** It takes one member's answer, and a second one's, which may come through the first. */
  private long lastPossibleConfirmationMs() {
    int here = region.number();
    long lastMs = 0;
    for (int first = 0; first < Layout.REGIONS; first++) {
      for (int second = 0; second < Layout.REGIONS; second++) {
        if (second != first) {
          long secondMs =
              Math.max(lastPossibleAnswerMs(here, second), lastPossibleAnswerMs(first, second));
          lastMs = Math.max(lastMs, Math.min(lastPossibleAnswerMs(here, first), secondMs));
        }
      }
    }
    return lastMs;
  }

  /** The three need not have held together: a question or its answer can wait in a buffer. */
  private long lastPossibleAnswerMs(int asker, int member) {
    return Math.min(runningMs[member], Math.min(openMs[asker][member], openMs[member][asker]));
  }
}
