package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Says which work gets a CPU first when CPUs are short.
 *
 * <p>No thread may yield much. Whatever its work, it can lose the CPU while it holds a lock of the
 * JVM's or owes a safepoint, and requests then wait for its next turn. With a seventieth of a share
 * that takes seconds; see journal/what-a-lease-may-wait-for.md.
 */
public final class Priority {
  private static final int PRIO_PROCESS = 0;

  /** The call gives this less the nice value, so that no result is negative. */
  private static final int NICE_BASE = 20;

  /** About a tenth of an ordinary thread's share, and only while CPUs are short. */
  private static final int STEPS = 10;

  /** About a third. Compilers hold the JVM's locks far more often than other threads do. */
  private static final int COMPILER_STEPS = 5;

  /** About thirty times an ordinary share. */
  private static final int HIGH = -15;

  private static final int RAISED = -10;

  private static final double WEIGHT_PER_STEP = 1.25;
  private static final Path SESSION = Path.of("/proc/self/autogroup");

  private static final long BRIEF_SLICE_NS = 300_000;

  // The size of struct sched_attr, and the places of its fields.
  private static final int ATTR_BYTES = 48;
  private static final int ATTR_FLAGS = 8;
  private static final int ATTR_NICE = 16;
  private static final int ATTR_RUNTIME = 24;
  private static final long SCHED_FLAG_KEEP_POLICY = 8;

  private Priority() {}

  /**
   * Tells Linux that this thread runs only briefly. From 6.12 on, it then gets a busy CPU sooner
   * when it wakes, though no larger share of it. This needs no privilege.
   */
  public static void runBriefly() {
    var linux = new Linux();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
      attr.set(JAVA_INT, 0, ATTR_BYTES);
      attr.set(JAVA_LONG, ATTR_FLAGS, SCHED_FLAG_KEEP_POLICY);
      attr.set(JAVA_LONG, ATTR_RUNTIME, BRIEF_SLICE_NS);
      int own = linux.call(Call.GETPRIORITY, PRIO_PROCESS, 0, 0);
      if (own > 0) {
        attr.set(JAVA_INT, ATTR_NICE, NICE_BASE - own);
        linux.call(Call.SCHED_SETATTR, 0, attr.address(), 0);
      }
    }
  }

  /** The same factory, whose threads {@link #runBriefly}. */
  public static ThreadFactory brief(ThreadFactory threads) {
    return beginningWith(Priority::runBriefly, threads);
  }

  /** The same factory, whose threads yield the CPU to the process's others. */
  public static ThreadFactory lowered(ThreadFactory threads) {
    return beginningWith(Priority::lower, threads);
  }

  private static ThreadFactory beginningWith(Runnable first, ThreadFactory threads) {
    return work ->
        threads.newThread(
            () -> {
              first.run();
              work.run();
            });
  }

  /**
   * The JVM's optimizing compiler would take several cores of a new process for many seconds, when
   * the quick compiler's code is what requests need.
   */
  public static void lowerOptimizingCompiler() {
    setNice(name -> name.startsWith("C2 Compiler"), ordinary() + COMPILER_STEPS);
  }

  /** Both come in bursts, which on a small share of a CPU would hold up commands for seconds. */
  public static void lowerCompilersAndHandshakes() {
    setNice(name -> name.contains("Compiler"), ordinary() + COMPILER_STEPS);
    setNice(name -> name.startsWith("link-handshake"), ordinary() + STEPS);
  }

  /** Puts this thread before others of its session, if the process has the right to. */
  public static void raiseThread() {
    new Linux().call(Call.SETPRIORITY, PRIO_PROCESS, 0, HIGH);
  }

  /**
   * Puts this process's threads a little behind those that {@link #raiseThread} raises. The JVM's
   * compilers stay as they are: nothing waits for them, and they would take whole CPUs.
   */
  public static void raiseProcess() {
    setNice(name -> !name.contains("Compiler"), RAISED);
  }

  /**
   * Linux may share CPUs out by session first, so this moves the process to a session of its own
   * and gives that the weight of so many ordinary ones. A terminal's signals then no longer reach
   * it. A shell's job cannot move, and stays.
   *
   * <p>Ask for about as many as the process keeps CPUs busy. Beside a far heavier session, Linux
   * crowds all other threads together and leaves CPUs idle; see journal/sharing-one-machine.md.
   */
  public static void raiseOwnSession(double sessions) {
    var linux = new Linux();
    linux.call(Call.SETSID, 0);
    if (linux.call(Call.GETSID, 0) != ProcessHandle.current().pid()) {
      return;
    }
    // If it fails, sessions are not groups here, or this one keeps its ordinary share.
    setSessionNice(-stepsFor(sessions));
  }

  /** By how much a nice value must fall to give so many times the share. */
  static int stepsFor(double shares) {
    return (int) Math.round(Math.log(shares) / Math.log(WEIGHT_PER_STEP));
  }

  /**
   * Whether Linux shares CPUs out by session, and nobody else has a say in this one's share.
   *
   * @param launchersNice what the launcher may have set
   */
  static boolean ownsItsSession(int launchersNice) {
    try {
      String group = Files.readString(SESSION).strip();
      return new Linux().call(Call.GETSID, 0) == ProcessHandle.current().pid()
          && (group.endsWith(" nice 0") || group.endsWith(" nice " + launchersNice));
    } catch (IOException _) {
      return false;
    }
  }

  static boolean setSessionNice(int nice) {
    try {
      Files.writeString(SESSION, Long.toString(nice));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** For the threads that exist now. One that cannot be changed keeps its share. */
  private static void setNice(Predicate<String> threadName, int nice) {
    var linux = new Linux();
    forEachThread(threadName, thread -> linux.call(Call.SETPRIORITY, PRIO_PROCESS, thread, nice));
  }

  static void forEachThread(Predicate<String> threadName, LongConsumer withItsId) {
    for (File thread : requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        if (threadName.test(Files.readString(thread.toPath().resolve("comm")))) {
          withItsId.accept(Long.parseLong(thread.getName()));
        }
      } catch (IOException _) {
        // It has just ended.
      }
    }
  }

  /**
   * Has this thread yield to the process's others. Where that is forbidden, it runs as they do. A
   * thread inherits its starter's nice value, so the steps are not counted from its own.
   */
  private static void lower() {
    new Linux().call(Call.SETPRIORITY, PRIO_PROCESS, 0, ordinary() + STEPS);
  }

  /** The nice value of the process's first thread, which nothing here lowers. */
  private static int ordinary() {
    int first = new Linux().call(Call.GETPRIORITY, PRIO_PROCESS, ProcessHandle.current().pid(), 0);
    return first > 0 ? NICE_BASE - first : 0;
  }
}
