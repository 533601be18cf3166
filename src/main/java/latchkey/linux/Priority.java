package latchkey.linux;

import java.io.IOException;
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
    var linux = new Linux();
    int own = linux.call(Call.GETPRIORITY, PRIO_PROCESS, 0, 0);
    if (own > 0) {
      linux.call(Call.SETPRIORITY, PRIO_PROCESS, 0, NICE_BASE - own + STEPS);
    }
  }
}
