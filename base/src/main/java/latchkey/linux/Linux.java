package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * Raw system calls for one thread. A call that fails gives the negated error number.
 *
 * <p>All go through {@code syscall(2)}, so a process pays for linking at most two foreign
 * functions.
 */
public final class Linux {
  static final boolean X86 = System.getProperty("os.arch").equals("amd64");

  public static final int EINTR = 4;
  public static final int EAGAIN = 11;
  public static final int EINVAL = 22;
  public static final int EMFILE = 24;
  public static final int EADDRNOTAVAIL = 99;
  public static final int ECONNABORTED = 103;
  public static final int ECONNREFUSED = 111;
  public static final int EINPROGRESS = 115;
  private static final int EACCES = 13;
  private static final int EADDRINUSE = 98;

  /** O_NONBLOCK | O_CLOEXEC, which sockets and event counters both take. */
  static final int NONBLOCK_CLOEXEC = 0x800 | 0x80000;

  private static final int RLIMIT_NOFILE = 7;
  private static final int F_DUPFD_CLOEXEC = 1030;

  private static final MethodHandle SYSCALL = link(Linker.Option.captureCallState("errno"));
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  /** In a server, each call that keeps its error number leaves 32 bytes of garbage. */
  private static final class Blind {
    static final MethodHandle SYSCALL = link();
  }

  private final MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

  int call(Call call, long a) {
    return call(call, a, 0, 0, 0, 0);
  }

  int call(Call call, long a, long b, long c) {
    return call(call, a, b, c, 0, 0);
  }

  int call(Call call, long a, long b, long c, long d, long e) {
    long result;
    try {
      result = (long) SYSCALL.invokeExact(state, call.number, a, b, c, d, e, 0L);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
    return result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : (int) result;
  }

  /** For frequent calls. It gives -1 for any failure. */
  static int callBlind(Call call, long a, long b, long c, long d, long e) {
    try {
      return (int) (long) Blind.SYSCALL.invokeExact(call.number, a, b, c, d, e, 0L);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** For a frequent call that seldom fails, and may then be made again to learn why. */
  int callRepeatable(Call call, long a, long b, long c, long d, long e) {
    int result = callBlind(call, a, b, c, d, e);
    return result >= 0 ? result : call(call, a, b, c, d, e);
  }

  /** Passes a call's result on, or throws {@link UncheckedIOException} if it is an error. */
  public static int checked(String what, int result) {
    if (result < 0) {
      throw new UncheckedIOException(new IOException(what + ": " + describe(-result)));
    }
    return result;
  }

  public static String describe(int errno) {
    return switch (errno) {
      case EACCES -> "permission denied";
      case EMFILE -> "too many open files";
      case EADDRINUSE -> "address already in use";
      case EADDRNOTAVAIL -> "this machine has no such address";
      default -> "errno " + errno;
    };
  }

  /** How many descriptors this process may hold. */
  public static int openFileLimit() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(JAVA_LONG, 2);
      checked("getrlimit", new Linux().call(Call.GETRLIMIT, RLIMIT_NOFILE, limits.address(), 0));
      return Math.clamp(limits.get(JAVA_LONG, 0), 0, Integer.MAX_VALUE);
    }
  }

  /**
   * Makes the process's table of descriptors hold this many, or as many as it may have. Linux
   * otherwise doubles it on demand, and every thread that accepts a connection then waits until all
   * CPUs have let go of the old table: just when connections pile up. This call waits once instead.
   */
  public static void reserveDescriptors(int count) {
    var linux = new Linux();
    int any = linux.call(Call.EVENTFD2, 0, NONBLOCK_CLOEXEC, 0);
    linux.call(
        Call.CLOSE,
        linux.call(Call.FCNTL, any, F_DUPFD_CLOEXEC, Math.min(count, openFileLimit()) - 1L));
    linux.call(Call.CLOSE, any);
  }

  static void writeTimespec(long micros, MemorySegment timespec) {
    timespec.set(JAVA_LONG, 0, micros / 1_000_000);
    timespec.set(JAVA_LONG, Long.BYTES, micros % 1_000_000 * 1000);
  }

  private static MethodHandle link(Linker.Option... more) {
    if (!System.getProperty("os.name").equals("Linux")
        || !(X86 || System.getProperty("os.arch").equals("aarch64"))) {
      throw new UnsupportedOperationException("this needs Linux on x86-64 or 64-bit Arm");
    }
    Linker linker = Linker.nativeLinker();
    Linker.Option[] options = Arrays.copyOf(more, more.length + 1);
    options[more.length] = Linker.Option.firstVariadicArg(1);
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        options);
  }
}
