package latchkey.drill;

import static latchkey.drill.history.Clock.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Usage;

/** Samples the CPU time and memory of one role's processes, through their deaths and restarts. */
final class Meter {
  private static final long PERIOD_US = SECOND / 2;

  /** The kernel walks a process's page tables for its PSS, which can stall it, so this is rare. */
  private static final int PERIODS_PER_PSS = 10;

  private final String role;
  private final Supplier<List<Long>> pids;
  private final Map<Long, Long> cpuMsByPid = new HashMap<>();

  Meter(String role, Supplier<List<Long>> pids) {
    this.role = role;
    this.pids = pids;
  }

  /** Blocks from time zero to the given time. A killed process loses its last half second. */
  Usage measure(Clock clock, long untilUs) throws InterruptedException {
    clock.sleepUntil(0);
    long beforeMs = cpuMs(pids.get());
    long afterMs = beforeMs;
    long peakKb = 0;
    for (long left = Math.ceilDiv(untilUs, PERIOD_US) - 1; left >= 0; left--) {
      clock.sleepUntil(untilUs - left * PERIOD_US);
      List<Long> running = pids.get();
      afterMs = cpuMs(running);
      if (left % PERIODS_PER_PSS == 0) {
        peakKb = Math.max(peakKb, running.stream().mapToLong(Meter::pssKb).sum());
      }
    }
    return new Usage(role, afterMs - beforeMs, peakKb);
  }

  /** Of every process that was ever seen. */
  private long cpuMs(List<Long> running) {
    for (long pid : running) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .map(Duration::toMillis)
          .ifPresent(ms -> cpuMsByPid.merge(pid, ms, Math::max));
    }
    return cpuMsByPid.values().stream().mapToLong(ms -> ms).sum();
  }

  private static long pssKb(long pid) {
    try (var lines = Files.lines(Path.of("/proc/" + pid + "/smaps_rollup"))) {
      return lines
          .filter(line -> line.startsWith("Pss:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
          .sum();
    } catch (IOException | UncheckedIOException ended) {
      return 0;
    }
  }
}
