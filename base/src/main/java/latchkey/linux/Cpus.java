package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** The CPUs that this process may run on. */
public final class Cpus {
  private static final int MOST_CPUS = 8192;

  private Cpus() {}

  /** The numbers of those that the calling thread may use. */
  public static int[] allowed() {
    return mask().stream().toArray();
  }

  /**
   * Keeps all this process's threads off the first quarter of its CPUs. If hundreds of processes do
   * that, the few that they all wait for always find a CPU. Low priorities would give those a
   * larger share too, but would make each of the hundreds wait seconds for its turn.
   */
  public static void leaveAQuarter() {
    BitSet kept = mask();
    for (int left = kept.cardinality() / 4; left > 0; left--) {
      kept.clear(kept.nextSetBit(0));
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, kept.toLongArray());
      var linux = new Linux();
      Priority.forEachThread(
          _ -> true,
          thread -> linux.call(Call.SCHED_SETAFFINITY, thread, mask.byteSize(), mask.address()));
    }
  }

  private static BitSet mask() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MOST_CPUS / Long.SIZE);
      Linux.checked(
          "sched_getaffinity",
          new Linux().call(Call.SCHED_GETAFFINITY, 0, mask.byteSize(), mask.address()));
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }
}
