package latchkey.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long one thread waits for a CPU each time that it has work. Only that thread may ask. */
public final class CpuWait {
  /** The nanoseconds that it ran, those that it waited, and how often it got a CPU. */
  private static final Path COUNTS = Path.of("/proc/thread-self/schedstat");

  /** At the peak, on a machine that is three quarters full, a wait is 0.5 ms. */
  private static final long SHORT_FROM_NS = 1_000_000;

  private long waitedNs;
  private long turns;

  /** Whether CPUs have been short since the last call. False if the kernel does not count that. */
  public boolean isShort() {
    try {
      return isShortBy(Files.readString(COUNTS));
    } catch (IOException _) {
      return false;
    }
  }

  boolean isShortBy(String counts) {
    String[] words = counts.strip().split(" ", -1);
    long moreNs = Long.parseLong(words[1]) - waitedNs;
    long moreTurns = Long.parseLong(words[2]) - turns;
    waitedNs += moreNs;
    turns += moreTurns;
    return moreNs > moreTurns * SHORT_FROM_NS;
  }
}
