package latchkey.drill.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import latchkey.config.LabFile;
import latchkey.drill.workload.Fault;
import latchkey.drill.workload.Fault.Role;
import latchkey.drill.workload.Fault.Which;
import latchkey.lab.Lab;

/** Chooses the processes that faults hit. A process is under one fault at a time. */
final class Targets {
  private static final int GROUP_SIZE = 3;
  private static final int LEADER_QUERIES = 50;
  private static final Duration BETWEEN_QUERIES = Duration.ofMillis(100);

  private final Lab lab;
  private final List<LabFile.Region> regions;
  private final Set<String> taken = ConcurrentHashMap.newKeySet();

  Targets(Lab lab) {
    this.lab = lab;
    this.regions = lab.file().regions();
  }

  /** Every process that the fault could hit, whoever leads by then. */
  List<String> candidates(Fault fault) {
    LabFile.Region region = lab.file().regions().get(fault.region());
    return switch (fault.role()) {
      case SERVER -> region.servers().stream().map(LabFile.Server::id).toList();
      case STORE -> region.stores().stream().map(LabFile.Member::id).toList();
      case DIRECTORY ->
          fault.which() == Which.ANY
              ? List.of(region.directory().id())
              : regions.stream().map(each -> each.directory().id()).toList();
    };
  }

  /**
   * Takes the process that the fault describes, or none if other faults hold every such one. In a
   * group that finds no leader for five seconds, any member stands in for the leader.
   */
  List<String> takeOne(Fault fault, RandomGenerator random) throws InterruptedException {
    List<String> group = candidates(fault);
    if (fault.role() == Role.STORE) {
      int first = random.nextInt(group.size() / GROUP_SIZE) * GROUP_SIZE;
      group = group.subList(first, first + GROUP_SIZE);
    }
    List<String> free = group.stream().filter(id -> !taken.contains(id)).toList();
    Optional<String> leader = fault.which() == Which.ANY ? Optional.empty() : awaitLeader(free);
    if (leader.isPresent()) {
      boolean wantsLeader = fault.which() == Which.LEADER;
      free = free.stream().filter(id -> id.equals(leader.get()) == wantsLeader).toList();
    }
    return free.isEmpty() ? free : takeAll(List.of(free.get(random.nextInt(free.size()))));
  }

  /** Every process of the region. */
  List<String> inRegion(int position) {
    LabFile.Region region = lab.file().regions().get(position);
    var ids = new ArrayList<>(region.servers().stream().map(LabFile.Server::id).toList());
    region.stores().forEach(store -> ids.add(store.id()));
    ids.add(region.directory().id());
    return ids;
  }

  /** Takes those of the processes that no other fault holds. */
  List<String> takeAll(List<String> ids) {
    return ids.stream().filter(taken::add).toList();
  }

  void release(Collection<String> ids) {
    taken.removeAll(ids);
  }

  /** The position of the region whose name begins this process id. */
  int regionOf(String id) {
    return IntStream.range(0, regions.size())
        .filter(region -> id.startsWith(regions.get(region).name() + "-"))
        .findFirst()
        .orElseThrow();
  }

  private Optional<String> awaitLeader(List<String> members) throws InterruptedException {
    for (int i = 0; i < LEADER_QUERIES && !members.isEmpty(); i++) {
      Optional<String> leader = lab.leader(members);
      if (leader.isPresent()) {
        return leader;
      }
      Thread.sleep(BETWEEN_QUERIES);
    }
    return Optional.empty();
  }
}
