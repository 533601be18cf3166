package latchkey.drill.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import latchkey.drill.history.Session;

/** The lines of some of a history's devices. */
final class Lines {
  /** What a coarse record still knows of a shell. */
  private record Pair(int device, int principal) {}

  private final Cluster cluster;
  private final Marks marks;
  private final Map<Line.Key, Line> lines = new HashMap<>();
  private final Map<Pair, Long> coarseFromUs = new HashMap<>();

  Lines(Cluster cluster, Marks marks) {
    this.cluster = cluster;
    this.marks = marks;
  }

  Line of(Session session) {
    return lines.computeIfAbsent(Line.Key.of(cluster.run, session), key -> new Line(key.kind()));
  }

  /** Called once every line has all its logins. */
  void findBars() {
    lines.forEach(
        (key, line) -> {
          line.findBars(cluster.run, shardHasUs(key.device()));
          if (line.coarseFromUs() != Times.NEVER) {
            coarseFromUs.merge(
                new Pair(key.device(), key.principal()), line.coarseFromUs(), Math::min);
          }
        });
  }

  Shell shellOf(Session session, Login login) {
    var line = of(session);
    var bars = new ArrayList<>(line.bars());
    if (line.kind == Line.Kind.SHARED) {
      bars.addAll(coarseBars(new Pair(session.device(), session.principal())));
    }
    bars.removeIf(bar -> !bar.mayCatch(login));
    return new Shell(login, line, bars);
  }

  void clear() {
    lines.clear();
    coarseFromUs.clear();
  }

  /** Any mark that could name a login of the pair may hit a coarse record of it. */
  private List<Bar> coarseBars(Pair pair) {
    Long fromUs = coarseFromUs.get(pair);
    if (fromUs == null) {
      return List.of();
    }
    var shardHasUs = shardHasUs(pair.device());
    return Stream.concat(
            cluster.restores.stream(),
            marks.onAnyLoginOf(
                cluster.run.principals().get(pair.principal()).name(),
                cluster.run.devices().get(pair.device()).name()))
        .map(
            change ->
                new Bar(
                    new Span(Math.max(fromUs, change.submittedUs()), Times.NEVER),
                    shardHasUs.applyAsLong(change.savedUs()),
                    Revocation.NONE))
        .toList();
  }

  private LongUnaryOperator shardHasUs(int device) {
    int home = cluster.run.devices().get(device).region();
    return savedUs -> cluster.deadlineUs(home, savedUs);
  }
}
