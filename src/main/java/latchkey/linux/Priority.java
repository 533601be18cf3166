package latchkey.linux;

import java.util.concurrent.ThreadFactory;

/** For threads whose work can wait while devices cannot. */
public final class Priority {
  private static final int PRIO_PROCESS = 0;

  /** The call gives this less the nice value, so that no result is negative. */
  private static final int NICE_BASE = 20;

  /** About a tenth of an ordinary thread's share, and only while CPUs are short. */
  private static final int STEPS = 10;

  private Priority() {}

  /** The same factory, whose threads yield the CPU to the process's others. */
  public static ThreadFactory lowered(ThreadFactory threads) {
    return work ->
        threads.newThread(
            () -> {
              lower();
              work.run();
            });
  }

  /** Where that is forbidden, the thread just runs as the others do. */
  private static void lower() {
    var linux = new Linux();
    int own = linux.call(Call.GETPRIORITY, PRIO_PROCESS, 0, 0);
    if (own > 0) {
      linux.call(Call.SETPRIORITY, PRIO_PROCESS, 0, NICE_BASE - own + STEPS);
    }
  }
}
