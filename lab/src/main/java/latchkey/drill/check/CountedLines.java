package latchkey.drill.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import latchkey.drill.history.Session;

/** The lines of some devices below feature level 5, where a shard counts their shells. */
final class CountedLines {
  private final Cluster cluster;
  private final Marks marks;
  private final Map<Line, CountedLine> lines = new HashMap<>();
  private final Map<Pair, Long> coarseFromUs = new HashMap<>();

  CountedLines(Cluster cluster, Marks marks) {
    this.cluster = cluster;
    this.marks = marks;
  }

  CountedLine of(Session session) {
    return lines.computeIfAbsent(Line.of(cluster.run, session), key -> new CountedLine(key.kind()));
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

  CountedShell shellOf(Session session, Login login) {
    var line = of(session);
    var bars = new ArrayList<>(line.bars());
    if (line.kind == Line.Kind.SHARED) {
      bars.addAll(coarseBars(Pair.of(session)));
    }
    bars.removeIf(bar -> !bar.mayCatch(login));
    return new CountedShell(cluster, login, line, bars);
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
