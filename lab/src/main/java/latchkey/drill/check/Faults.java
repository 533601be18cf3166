package latchkey.drill.check;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Run;
import latchkey.drill.workload.Fault;

/**
 * A run's faults, and the times at which they did some damage.
 *
 * <p>The edges of a fault are known only roughly. So an excuse uses the widest reading ({@link
 * #possibly}) and an accusation the narrowest ({@link #surely}).
 */
record Faults(Run run, List<FaultSpan> all) {
  /** A directory member may come back later than what was hit with it, so it gets a span apart. */
  static Faults of(Run run, List<FaultSpan> spans) {
    return new Faults(
        run,
        spans.stream()
            .flatMap(
                fault ->
                    fault.processes().isEmpty()
                        ? Stream.of(fault)
                        : fault.processes().stream()
                            .collect(Collectors.partitioningBy(Damage::isDirectoryMember))
                            .values()
                            .stream()
                            .filter(ids -> !ids.isEmpty())
                            .map(fault::hitting))
            .toList());
  }

  Spans possibly(Predicate<Damage> condition) {
    return when(this::widest, condition);
  }

  Spans surely(Predicate<Damage> condition) {
    return when(fault -> new Span(fault.appliedUs(), fault.undoUs()), condition);
  }

  /** The onset of each fault that does this damage by itself, and so long after it. */
  Spans onsets(long lengthUs, Predicate<Damage> condition) {
    return Spans.union(
        all.stream()
            .filter(fault -> condition.test(new Damage(run, List.of(fault))))
            .map(fault -> new Span(fault.beginUs(), fault.appliedUs() + lengthUs)));
  }

  /** From the launch to the return of each directory that had lost all of its disks at once. */
  Stream<Span> directoryRestores() {
    var losses = all.stream().filter(it -> emptiesDisk(it) && Region.hitsDirectory(it)).toList();
    return new Faults(run, losses)
            .surely(
                damage ->
                    damage.faults().stream().flatMap(Damage::groupsHit).count()
                        == run.regions().size())
            .stream()
            .map(
                lost ->
                    new Span(
                        lost.toUs(),
                        losses.stream()
                            .filter(it -> new Span(it.appliedUs(), it.undoUs()).overlaps(lost))
                            .mapToLong(FaultSpan::undoneUs)
                            .reduce(lost.toUs(), Math::max)));
  }

  private static boolean emptiesDisk(FaultSpan fault) {
    return fault.action() == Fault.Action.WIPE || fault.action() == Fault.Action.DESTROY;
  }

  /** The faults whose effects may reach into this time, as text. */
  String near(Span when) {
    return all.stream()
        .filter(fault -> widest(fault).extendedBy(Times.SERVER_START).overlaps(when))
        .map(fault -> describe(fault))
        .collect(Collectors.joining("; "));
  }

  private String describe(FaultSpan fault) {
    var hit =
        fault.processes().size() == 1
            ? fault.processes().getFirst()
            : run.regions().get(fault.region());
    var peer = fault.peer() < 0 ? "" : " to " + run.regions().get(fault.peer());
    return fault.action() + " " + hit + peer + " " + new Span(fault.beginUs(), fault.undoneUs());
  }

  private Span widest(FaultSpan fault) {
    if (Damage.groupsHit(fault).findAny().isEmpty()) {
      return new Span(fault.beginUs(), fault.undoneUs());
    }
    var starting = new Span(fault.undoUs(), fault.undoneUs() + Times.MEMBER_START);
    long peersBackUs =
        all.stream()
            .filter(
                other ->
                    waitsFor(fault, other)
                        && new Span(other.beginUs(), other.undoneUs()).overlaps(starting))
            .mapToLong(FaultSpan::undoneUs)
            .reduce(fault.undoneUs(), Math::max);
    return new Span(fault.beginUs(), peersBackUs + Times.MEMBER_START);
  }

  /** A member that may have forgotten something can need both of its peers to come back. */
  private boolean waitsFor(FaultSpan fault, FaultSpan other) {
    boolean lostDisk = emptiesDisk(fault) || fault.action() == Fault.Action.ROLLBACK;
    return Damage.groupsHit(fault)
        .anyMatch(
            group -> {
              boolean peerDown = Damage.groupsHit(other).anyMatch(group::equals);
              return group.equals(Damage.DIRECTORY)
                  ? (lostDisk || lostItsWitness(fault)) && (peerDown || Damage.isCut(other))
                  : Damage.endsProcess(fault) && peerDown;
            });
  }

  /** A directory member whose region went down with it cannot tell that from a restore. */
  private boolean lostItsWitness(FaultSpan fault) {
    var down = new Span(fault.beginUs(), fault.undoneUs());
    var together =
        all.stream()
            .filter(
                other ->
                    Damage.endsProcess(other)
                        && new Span(other.beginUs(), other.undoneUs()).overlaps(down))
            .toList();
    return Damage.endsProcess(fault)
        && new Damage(run, together).storeMembersDown(fault.region()) > 1;
  }

  private Spans when(Function<FaultSpan, Span> inForce, Predicate<Damage> condition) {
    var spans = all.stream().map(inForce).toList();
    long[] edges =
        spans.stream()
            .flatMapToLong(span -> LongStream.of(span.fromUs(), span.toUs()))
            .sorted()
            .distinct()
            .toArray();
    return Spans.union(
        IntStream.range(1, edges.length)
            .mapToObj(i -> new Span(edges[i - 1], edges[i]))
            .filter(
                piece -> {
                  var active =
                      IntStream.range(0, all.size())
                          .filter(i -> spans.get(i).contains(piece))
                          .mapToObj(all::get)
                          .toList();
                  return condition.test(new Damage(run, active));
                }));
  }
}
