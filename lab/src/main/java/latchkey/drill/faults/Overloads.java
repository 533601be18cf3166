package latchkey.drill.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault;
import latchkey.lab.Lab;

/**
 * Finds when a region was overloaded: when the CPUs that one of its servers or store members may
 * run on were full. It asks the kernel, because a server's own word would excuse any refusal.
 */
public final class Overloads {
  private static final long PERIOD_US = Clock.SECOND / 2;

  /** Full stretches that are no further apart than this are one overload. */
  private static final long LULL_US = 2 * Clock.SECOND;

  /** The unit of {@code /proc/stat}. */
  private static final long TICK_US = 10_000;

  private final Lab lab;

  public Overloads(Lab lab) {
    this.lab = lab;
  }

  /** Blocks from time zero to the given time. */
  public List<FaultSpan> measure(Clock clock, long untilUs)
      throws IOException, InterruptedException {
    List<LabFile.Region> regions = lab.file().regions();
    List<List<FaultSpan>> found =
        Stream.<List<FaultSpan>>generate(ArrayList::new).limit(regions.size()).toList();
    clock.sleepUntil(0);
    long fromUs = clock.nowUs();
    Map<Integer, Long> before = idleTicks();
    while (fromUs < untilUs) {
      clock.sleepUntil(fromUs + PERIOD_US);
      long toUs = clock.nowUs();
      Map<Integer, Long> after = idleTicks();
      for (int region = 0; region < regions.size(); region++) {
        for (CpuSet cpus : cpusOf(regions.get(region))) {
          var online = cpus.numbers().stream().filter(after::containsKey).toList();
          long idleUs = (sum(after, online) - sum(before, online)) * TICK_US;
          if (areFull(online.size(), (double) idleUs / (toUs - fromUs))) {
            add(found.get(region), region, fromUs, toUs);
          }
        }
      }
      before = after;
      fromUs = toUs;
    }
    return found.stream().flatMap(List::stream).toList();
  }

  /**
   * Queues form once the spare capacity falls below about the square root of the whole. So one CPU
   * is full when it is 75% busy, eight at 91% and thirty-two at 96%.
   */
  static boolean areFull(int cpus, double idleCpus) {
    return idleCpus < Math.sqrt(cpus) / 4;
  }

  private static void add(List<FaultSpan> spans, int region, long fromUs, long toUs) {
    boolean goesOn = !spans.isEmpty() && fromUs - spans.getLast().undoneUs() <= LULL_US;
    long beginUs = goesOn ? spans.removeLast().beginUs() : fromUs;
    spans.add(
        new FaultSpan(
            Fault.Action.OVERLOAD, region, -1, false, List.of(), beginUs, beginUs, toUs, toUs));
  }

  private List<CpuSet> cpusOf(LabFile.Region region) {
    return Stream.concat(
            region.servers().stream().map(LabFile.Server::id),
            region.stores().stream().map(LabFile.Member::id))
        .flatMap(id -> lab.pid(id).stream().boxed())
        .flatMap(pid -> CpuSet.of(pid).stream())
        .distinct()
        .toList();
  }

  private static long sum(Map<Integer, Long> ticks, List<Integer> cpus) {
    return cpus.stream().mapToLong(cpu -> ticks.getOrDefault(cpu, 0L)).sum();
  }

  /** By CPU, how long it has been idle or waiting for a disk. */
  private static Map<Integer, Long> idleTicks() throws IOException {
    var ticks = new HashMap<Integer, Long>();
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.matches("cpu[0-9].*")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        ticks.put(
            Integer.parseInt(fields[0]), Long.parseLong(fields[4]) + Long.parseLong(fields[5]));
      }
    }
    return ticks;
  }
}
