package latchkey.store;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.link.Identity;

/**
 * Works out from their polls how late a region's processes are, so that any server can hold back
 * mints for another's sake (P14).
 *
 * <p>Late servers count once they carry a fair part of the commands. One starved machine, which
 * answers few, therefore cannot stop a region's logins (P12).
 */
final class RegionStrain {
  private static final long MEMORY_MS = 1500;
  private static final long RATE_OVER_MS = 200;
  private static final int FAIR_PART_ONE_IN = 4;

  private static final class Process {
    boolean server;
    long backlogMs;
    long heardAtMs = Long.MIN_VALUE / 2;
    long permits;
    long countedAtMs = Long.MIN_VALUE / 2;
    long permitsPerS;
  }

  private final Map<String, Process> processes = new HashMap<>();
  private long lateAtMs = Long.MIN_VALUE / 2;

  void heard(Identity caller, Strain strain, long nowMs) {
    Process process = processes.computeIfAbsent(caller.id(), _ -> new Process());
    process.server = caller.kind() == Identity.Kind.SERVER;
    process.backlogMs = strain.backlogMs();
    if (nowMs - process.countedAtMs >= RATE_OVER_MS) {
      long more = nowMs - process.heardAtMs > MEMORY_MS ? 0 : strain.permits() - process.permits;
      process.permitsPerS = Math.max(0, more) * 1000 / (nowMs - process.countedAtMs);
      process.permits = strain.permits();
      process.countedAtMs = nowMs;
    }
    process.heardAtMs = nowMs;
    lateAtMs = strain.backlogMs() > 0 ? nowMs : lateAtMs;
  }

  long backlogMs(long nowMs) {
    if (nowMs - lateAtMs > MEMORY_MS) {
      return 0;
    }
    List<Process> latestFirst =
        processes.values().stream()
            .filter(process -> nowMs - process.heardAtMs <= MEMORY_MS)
            .sorted(Comparator.comparingLong(process -> -process.backlogMs))
            .toList();
    long all = latestFirst.stream().mapToLong(process -> process.permitsPerS).sum();
    long carried = 0;
    for (Process process : latestFirst) {
      carried += process.permitsPerS;
      if (!process.server || carried * FAIR_PART_ONE_IN > all) {
        return process.backlogMs;
      }
    }
    return 0;
  }
}
