package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.OptionalLong;

/** Another process of this user, for one thread to stop, wake and time. */
public final class OtherProcess {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  /** The low bits of a CPU clock's id, as clock_getcpuclockid(3) makes it. */
  private static final int SCHEDULER_CLOCK = 2;

  private final Linux linux = new Linux();
  private final MemorySegment time = Arena.ofAuto().allocate(JAVA_LONG, 2);
  private final long number;

  public OtherProcess(long number) {
    if (number <= 0) {
      throw new IllegalArgumentException(number + " would name a whole group of processes");
    }
    this.number = number;
  }

  /** False if the process is gone. */
  public boolean stop() {
    return linux.call(Call.KILL, number, SIGSTOP, 0) == 0;
  }

  /** False if the process is gone. */
  public boolean wake() {
    return linux.call(Call.KILL, number, SIGCONT, 0) == 0;
  }

  /** What all its threads have used, or nothing if the process is gone. */
  public OptionalLong cpuNanos() {
    if (linux.call(Call.CLOCK_GETTIME, (~number << 3) | SCHEDULER_CLOCK, time.address(), 0) < 0) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1));
  }
}
