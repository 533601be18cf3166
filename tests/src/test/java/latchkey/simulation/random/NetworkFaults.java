package latchkey.simulation.random;

import java.util.List;
import java.util.stream.Stream;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Region;

/** What goes wrong between regions. Faults may overlap, and each ends by itself. */
record NetworkFaults(Stage stage, Scheduler chance, Network network) {
  private record Path(Region from, Region to) {
    Path back() {
      return new Path(to, from);
    }

    @Override
    public String toString() {
      return from.label() + ">" + to.label();
    }
  }

  List<Runnable> all() {
    return List.of(
        () -> cut(around(anyRegion()), chance.between(3000, 40_000)),
        () -> cut(somePaths(), chance.between(100, 30_000)),
        () -> flap(somePaths(), chance.random().nextInt(2, 12)),
        this::healFalsely,
        this::slowDown);
  }

  /** A long cut that seems to end, for about a round, and then goes on. */
  private void healFalsely() {
    List<Path> paths = around(anyRegion());
    long firstMs = chance.between(3000, 15_000);
    cut(paths, firstMs);
    stage.later(firstMs + chance.between(20, 1000), () -> cut(paths, chance.between(3000, 20_000)));
  }

  private void flap(List<Path> paths, int times) {
    long downMs = chance.between(50, 3000);
    cut(paths, downMs);
    if (times > 1) {
      stage.later(downMs + chance.between(20, 2000), () -> flap(paths, times - 1));
    }
  }

  private void slowDown() {
    List<Path> paths = somePaths();
    long extraMs = chance.between(50, 2500);
    long forMs = chance.between(1000, 20_000);
    stage.tell("slow " + paths + " by " + extraMs + " ms for " + forMs + " ms");
    paths.forEach(path -> network.setExtraDelay(path.from.number(), path.to.number(), extraMs));
    stage.undo(
        forMs,
        () ->
            paths.forEach(path -> network.setExtraDelay(path.from.number(), path.to.number(), 0)));
  }

  private void cut(List<Path> paths, long forMs) {
    stage.tell("cut " + paths + " for " + forMs + " ms");
    paths.forEach(path -> network.cut(path.from.number(), path.to.number()));
    stage.undo(
        forMs, () -> paths.forEach(path -> network.mend(path.from.number(), path.to.number())));
  }

  /** A region or one of its links, both ways or one way. */
  private List<Path> somePaths() {
    Region region = anyRegion();
    List<Path> out = region.others().stream().map(other -> new Path(region, other)).toList();
    Path one = chance.oneOf(out);
    return chance.oneOf(
        List.of(
            around(region),
            out,
            out.stream().map(Path::back).toList(),
            List.of(one),
            List.of(one, one.back())));
  }

  private static List<Path> around(Region region) {
    return region.others().stream()
        .flatMap(other -> Stream.of(new Path(region, other), new Path(other, region)))
        .toList();
  }

  private Region anyRegion() {
    return chance.oneOf(Region.ALL);
  }
}
