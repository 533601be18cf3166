package latchkey.drill.check;

import java.util.EnumSet;
import java.util.Set;
import latchkey.drill.history.Change;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault;

/** Which promises a run's faults should have put to the test. */
final class Coverage {
  /** A fault that leaves less of the run than this has no time to show anything. */
  private static final long SHORTEST_US = Times.TO_HEAL;

  private Coverage() {}

  static Set<Check> dueIn(Cluster cluster, Marks marks) {
    var due = EnumSet.noneOf(Check.class);
    long lastUs = cluster.run.durationUs() - SHORTEST_US;
    for (var fault : cluster.faults.all()) {
      if (fault.appliedUs() >= 0 && fault.appliedUs() <= lastUs) {
        due.addAll(testedBy(fault, cluster, lastUs));
      }
    }
    if (marks.changes().stream()
        .anyMatch(change -> change.origin() == Change.Origin.FLOOD && change.savedUs() <= lastUs)) {
      due.add(Check.P10);
    }
    return due;
  }

  private static Set<Check> testedBy(FaultSpan fault, Cluster cluster, long lastUs) {
    var tested = EnumSet.noneOf(Check.class);
    if (fault.action() == Fault.Action.DESTROY) {
      tested.add(Check.P13);
    }
    if (fault.action() == Fault.Action.PIN) {
      tested.add(Check.P14);
    }
    if (Damage.isCut(fault)) {
      var start = new Span(fault.appliedUs(), fault.appliedUs() + SHORTEST_US);
      if (cluster.region(fault.region()).surelyCut.contain(start)) {
        tested.addAll(Set.of(Check.P4, Check.P6, Check.P7, Check.P8));
      }
    } else if (Damage.groupsHit(fault).findAny().isPresent()) {
      tested.addAll(Set.of(Check.P11, Check.P12));
      if (Region.hitsDirectory(fault)) {
        tested.add(Check.P5);
      }
    } else if (!fault.processes().isEmpty()) {
      tested.add(Check.P11);
      if (Damage.endsProcess(fault) && fault.undoneUs() <= lastUs) {
        tested.add(Check.P9);
      }
    }
    return tested;
  }
}
