package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/** Says which work gets a CPU first when CPUs are short. */
public final class Priority {
  private static final int PRIO_PROCESS = 0;

  /** The call gives this less the nice value, so that no result is negative. */
  private static final int NICE_BASE = 20;

  /** About a tenth of an ordinary thread's share, and only while CPUs are short. */
  private static final int STEPS = 10;

  /** About thirty times an ordinary share. */
  private static final int HIGH = -15;

  private static final int ATTRIBUTES_BYTES = 48;
  private static final long KEEP_POLICY = 8;

  /**
   * How long a thread runs while another waits. One that wakes interrupts any with longer turns.
   */
  public enum Turn {
    /** For threads that only pass requests on. Each login crosses a dozen of them. */
    BRIEF(100),
    /** For threads that serve devices in batches. They still interrupt compilers. */
    MEDIUM(1000),
    USUAL(0);

    private final long micros;

    Turn(long micros) {
      this.micros = micros;
    }
  }

  private Priority() {}

  /**
   * Sets the turns of this thread, and of those that it starts from now on. Its share of the CPU
   * stays the same, so this needs no right. Linux before 6.12 ignores it.
   */
  public static void takeTurns(Turn turn) {
    var linux = new Linux();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES); // struct sched_attr
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, 8, KEEP_POLICY);
      attributes.set(JAVA_INT, 16, NICE_BASE - linux.call(Call.GETPRIORITY, PRIO_PROCESS, 0, 0));
      attributes.set(JAVA_LONG, 24, 1000 * turn.micros);
      linux.call(Call.SCHED_SETATTR, 0, attributes.address(), 0);
    }
  }

  /** The same factory, whose threads yield the CPU to the process's others. */
  public static ThreadFactory lowered(ThreadFactory threads) {
    return work ->
        threads.newThread(
            () -> {
              lower();
              work.run();
            });
  }

  /** Puts this thread before others of its session, if the process has the right to. */
  public static void raiseThread() {
    new Linux().call(Call.SETPRIORITY, PRIO_PROCESS, 0, HIGH);
  }

  /** Linux may share CPUs out by session first. This too needs the right to raise a priority. */
  public static void raiseSessionOf(long pid) {
    try {
      Files.writeString(Path.of("/proc/" + pid + "/autogroup"), Integer.toString(HIGH));
    } catch (IOException _) {
      // Sessions are not groups here, or this one keeps its ordinary share.
    }
  }

  /** Where that is forbidden, the thread just runs as the others do. */
  private static void lower() {
    takeTurns(Turn.USUAL);
    var linux = new Linux();
    int own = linux.call(Call.GETPRIORITY, PRIO_PROCESS, 0, 0);
    if (own > 0) {
      linux.call(Call.SETPRIORITY, PRIO_PROCESS, 0, NICE_BASE - own + STEPS);
    }
  }
}
