package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** How long the calling thread has had a CPU. For one thread at a time. */
public final class ThreadClock {
  private static final int CLOCK_THREAD_CPUTIME_ID = 3;

  private final Linux linux = new Linux();
  private final MemorySegment time = Arena.ofAuto().allocate(JAVA_LONG, 2);

  /** On most virtual machines, it leaves out the time that the host withheld. */
  public long nanos() {
    Linux.checked(
        "clock_gettime",
        linux.call(Call.CLOCK_GETTIME, CLOCK_THREAD_CPUTIME_ID, time.address(), 0));
    return time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1);
  }
}
