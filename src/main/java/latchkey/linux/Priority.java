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

  private static final int RAISED = -10;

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

  /**
   * Puts this process's threads a little behind those that {@link #raiseThread} raises. The JVM's
   * compilers stay as they are: nothing waits for them, and they would take whole CPUs.
   */
  public static void raiseProcess() throws IOException {
    var linux = new Linux();
    try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
            long id = Long.parseLong(thread.getFileName().toString());
            linux.call(Call.SETPRIORITY, PRIO_PROCESS, id, RAISED);
          }
        } catch (IOException _) {
          // It has just ended.
        }
      }
    }
  }

  /**
   * Linux may share CPUs out by session first, so this moves the process to a session of its own
   * and raises that. A terminal's signals then no longer reach it. A shell's job cannot move, and
   * stays.
   */
  public static void raiseOwnSession() {
    var linux = new Linux();
    linux.call(Call.SETSID, 0);
    if (linux.call(Call.GETSID, 0) != ProcessHandle.current().pid()) {
      return;
    }
    try {
      Files.writeString(Path.of("/proc/self/autogroup"), Integer.toString(HIGH));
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
