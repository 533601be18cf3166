package latchkey.simulation.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import latchkey.simulation.machine.Network;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** P6 for one region with no directory majority: what it has had time to take from the others. */
final class Neighbours {
  private record Offer(long sinceMs, long index) {}

  private final World world;
  private final Region region;
  private final Conditions conditions;

  /** What each has held since the two were last out of touch, and is not yet due. */
  private final Map<Region, Deque<Offer>> offers = new HashMap<>();

  private final NavigableMap<Long, Long> dueIndexes = new TreeMap<>(Map.of(-1L, 0L));

  Neighbours(World world, Region region, Conditions conditions) {
    this.world = world;
    this.region = region;
    this.conditions = conditions;
  }

  void sample() {
    long nowMs = world.scheduler().nowMs();
    boolean mayNeedThem =
        conditions.calm.heldThroughout(nowMs, nowMs)
            && !conditions.connected.heldThroughout(nowMs - Conditions.HEAL_MS, nowMs);
    for (Region other : region.others()) {
      Deque<Offer> held = offers.computeIfAbsent(other, _ -> new ArrayDeque<>());
      if (!mayNeedThem || !canAsk(other)) {
        held.clear();
        continue;
      }
      held.add(new Offer(nowMs, indexIn(other)));
      while (held.getFirst().sinceMs + Conditions.HEAL_MS + Checker.SAMPLING_MS <= nowMs) {
        dueIndexes.put(nowMs, Math.max(dueIndex(nowMs), held.removeFirst().index));
      }
    }
  }

  long dueIndex(long atMs) {
    return dueIndexes.floorEntry(atMs).getValue();
  }

  private boolean canAsk(Region other) {
    return isClear(region, other)
        && isClear(other, region)
        && world.witness(other).stream().allMatch(Member::isReady);
  }

  private boolean isClear(Region from, Region to) {
    Network network = world.network();
    return network.isOpen(from.number(), to.number())
        && !network.isSlow(from.number(), to.number());
  }

  private long indexIn(Region other) {
    return world.witness(other).stream().mapToLong(it -> it.status().markIndex()).max().orElse(0);
  }
}
