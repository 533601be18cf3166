package latchkey.drill.check;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Run;
import latchkey.drill.workload.Fault;

/** What is down and what is cut while a given set of faults is in force. */
record Damage(Run run, List<FaultSpan> faults) {
  /** The name of the one group that spans the regions. A shard's is like {@code west-store-0}. */
  static final String DIRECTORY = "directory";

  /** The Raft groups that this fault takes a member from, once for each such member. */
  static Stream<String> groupsHit(FaultSpan fault) {
    return fault.processes().stream().flatMap(id -> groupOf(id).stream());
  }

  static boolean isDirectoryMember(String process) {
    return process.endsWith("-" + DIRECTORY);
  }

  private static Optional<String> groupOf(String process) {
    if (isDirectoryMember(process)) {
      return Optional.of(DIRECTORY);
    }
    return process.matches(".*-store-\\d+-\\d+")
        ? Optional.of(process.substring(0, process.lastIndexOf('-')))
        : Optional.empty();
  }

  static boolean isCut(FaultSpan fault) {
    return fault.action() == Fault.Action.CUT_REGION || fault.action() == Fault.Action.CUT_LINK;
  }

  static boolean endsProcess(FaultSpan fault) {
    return switch (fault.action()) {
      case KILL, WIPE, ROLLBACK, DESTROY, RESTART_STORM, POWER_LOSS -> true;
      case PAUSE,
          SLOW_DISK,
          ISOLATE,
          STARVE,
          CUT_REGION,
          CUT_LINK,
          MARK_FLOOD,
          PIN,
          GROW,
          IMPORT,
          DRAIN,
          DRAIN_LOST,
          OVERLOAD,
          ON_CALL,
          ROTATE_PASSWORD,
          LOCK_HERE ->
          false;
    };
  }

  Damage ofEndedProcesses() {
    return new Damage(run, faults.stream().filter(Damage::endsProcess).toList());
  }

  /** A request needs its reply, so a cut in one direction is as good as one in both. */
  boolean linked(int one, int other) {
    return one == other
        || faults.stream().noneMatch(fault -> cuts(fault, one, other) || cuts(fault, other, one));
  }

  /** Directly, or through a member of the third region's store, which takes a current region. */
  boolean reaches(int one, int other) {
    return linked(one, other)
        || IntStream.range(0, run.regions().size())
            .anyMatch(third -> linked(one, third) && linked(third, other) && !mayLackMajority(one));
  }

  private static boolean cuts(FaultSpan fault, int from, int to) {
    return isCut(fault)
        && fault.region() == from
        && (fault.action() == Fault.Action.CUT_REGION || fault.peer() == to);
  }

  /** The most members that any one shard of the region lacks. */
  long storeMembersDown(int region) {
    var prefix = run.regions().get(region) + "-store-";
    return faults.stream()
        .flatMap(fault -> fault.processes().stream())
        .distinct()
        .filter(id -> id.startsWith(prefix))
        .flatMap(id -> groupOf(id).stream())
        .collect(Collectors.groupingBy(shard -> shard, Collectors.counting()))
        .values()
        .stream()
        .max(Comparator.naturalOrder())
        .orElse(0L);
  }

  /**
   * A directory member keeps its promise record in its region's store, and is silent without it.
   */
  boolean mayLackMajority(int region) {
    return membersReached(region).filter(member -> storeMembersDown(member) < 2).count() < 2;
  }

  /** Not even by way of a member that reaches another. */
  boolean surelyLacksMajority(int region) {
    return membersReached(region).allMatch(member -> membersReached(member).count() < 2);
  }

  boolean hasCutLink(int region) {
    return IntStream.range(0, run.regions().size()).anyMatch(other -> !linked(region, other));
  }

  private IntStream membersReached(int region) {
    return IntStream.range(0, run.regions().size())
        .filter(
            member ->
                linked(region, member) && !isDown(run.regions().get(member) + "-" + DIRECTORY));
  }

  private boolean isDown(String process) {
    return faults.stream().anyMatch(fault -> fault.processes().contains(process));
  }
}
