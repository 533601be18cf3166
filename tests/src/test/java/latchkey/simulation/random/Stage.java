package latchkey.simulation.random;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.estate.Device;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;

/** What the traffic and the faults of one run share: the world, the end, and the story so far. */
final class Stage {
  /** Longer than any answer takes from a server that runs. */
  static final long PATIENCE_MS = 4000;

  final World world;
  final Scheduler chance;
  final History history;

  /** Every shell that has opened, oldest first. */
  final List<Shell> opened = new ArrayList<>();

  /** The world stays at the last release's level, and its history is not checked. */
  final boolean staysBehind;

  private final List<String> story;
  private final long endMs;

  Stage(World world, long durationMs, boolean staysBehind, List<String> story) {
    this.staysBehind = staysBehind;
    this.world = world;
    this.story = story;
    chance = world.scheduler();
    history = world.history();
    endMs = chance.nowMs() + durationMs;
  }

  boolean isOver() {
    return chance.nowMs() >= endMs;
  }

  /** Does nothing if the run is over by then. */
  void later(long delayMs, Runnable action) {
    if (chance.nowMs() + delayMs < endMs) {
      chance.after(delayMs, action);
    }
  }

  /** At the end of the run at the latest. */
  void undo(long delayMs, Runnable action) {
    chance.after(Math.min(delayMs, endMs - chance.nowMs()), action);
  }

  void repeat(long meanGapMs, Runnable action) {
    later(
        chance.random().nextLong(2 * meanGapMs),
        () -> {
          action.run();
          repeat(meanGapMs, action);
        });
  }

  Server anyServer() {
    return chance.oneOf(world.servers());
  }

  /** Mostly one in the device's own region. */
  Server serverFor(Device device) {
    return serverNear(device.region());
  }

  Server serverNear(String region) {
    Region home = Region.ALL.get(world.layout().indexOf(region));
    return chance.oneIn(6) ? anyServer() : chance.oneOf(world.servers(home));
  }

  /** One of the last few. */
  <T> T recent(List<T> all, int few) {
    return chance.oneOf(all.subList(Math.max(0, all.size() - few), all.size()));
  }

  void tell(String event) {
    story.add("%7d ms  %s".formatted(chance.nowMs(), event));
  }

  void cutOff(Region region) {
    cutOff(region, chance.between(500, 20_000));
  }

  void cutOff(Region region, long forMs) {
    tell("cut off " + region + " for " + forMs + " ms");
    world.cutOff(region);
    undo(
        forMs,
        () ->
            region
                .others()
                .forEach(
                    other -> {
                      world.network().mend(region.number(), other.number());
                      world.network().mend(other.number(), region.number());
                    }));
  }
}
