package latchkey.drill.load.net;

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

/** Raw system calls for one thread. A call that fails gives the negated error number. */
final class Linux {
  static final boolean X86 = System.getProperty("os.arch").equals("amd64");

  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int EMFILE = 24;
  static final int EADDRNOTAVAIL = 99;
  static final int ECONNREFUSED = 111;
  static final int EINPROGRESS = 115;

  /** O_NONBLOCK | O_CLOEXEC, which sockets and event counters both take. */
  static final int NONBLOCK_CLOEXEC = 0x800 | 0x80000;

  /** The calls in use, with their numbers on x86-64 and on 64-bit Arm. */
  enum Call {
    READ(0, 63),
    WRITE(1, 64),
    CLOSE(3, 57),
    SOCKET(41, 198),
    CONNECT(42, 203),
    SENDTO(44, 206),
    BIND(49, 200),
    SETSOCKOPT(54, 208),
    EPOLL_CTL(233, 21),
    EVENTFD2(290, 19),
    EPOLL_CREATE1(291, 20),
    EPOLL_PWAIT2(441, 441);

    private final long number;

    Call(int x86, int arm) {
      number = X86 ? x86 : arm;
    }
  }

  private static final MethodHandle SYSCALL = link();
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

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

  /** For a call that cannot fail on a working machine. */
  static int checked(Call call, int result) {
    if (result < 0) {
      throw new UncheckedIOException(new IOException(call + " failed with errno " + -result));
    }
    return result;
  }

  private static MethodHandle link() {
    if (!System.getProperty("os.name").equals("Linux")
        || !(X86 || System.getProperty("os.arch").equals("aarch64"))) {
      throw new UnsupportedOperationException("a drill needs Linux 5.11 or later on x86-64 or Arm");
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1),
        Linker.Option.captureCallState("errno"));
  }
}
