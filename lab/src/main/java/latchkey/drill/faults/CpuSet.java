package latchkey.drill.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some of this machine's CPUs, by number. */
record CpuSet(List<Integer> numbers) {
  private static final String ALLOWED = "Cpus_allowed:";
  private static final int TRIES = 5;

  /** Those that a process may run on, or none if it has ended. */
  static Optional<CpuSet> of(long pid) {
    try (var lines = Files.lines(Path.of("/proc/" + pid + "/status"))) {
      return lines
          .filter(line -> line.startsWith(ALLOWED))
          .map(
              line -> new BigInteger(line.substring(ALLOWED.length()).replaceAll("[\\s,]", ""), 16))
          .map(mask -> IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList())
          .map(CpuSet::new)
          .findFirst();
    } catch (IOException | UncheckedIOException ended) {
      return Optional.empty();
    }
  }

  /** So many of them from this place on, going round. */
  CpuSet some(int from, int count) {
    return new CpuSet(
        IntStream.range(from, from + Math.min(count, numbers.size()))
            .mapToObj(place -> numbers.get(place % numbers.size()))
            .toList());
  }

  /** Moves every thread of a process here. A thread that ends meanwhile fails a try. */
  void confine(long pid) {
    String list = numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    var taskset =
        new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list, "" + pid)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD);
    try {
      for (int tried = 0; tried < TRIES; tried++) {
        if (taskset.start().onExit().join().exitValue() == 0) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException("taskset could not move process " + pid + " to CPUs " + list);
  }
}
