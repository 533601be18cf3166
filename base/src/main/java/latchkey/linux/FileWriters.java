package latchkey.linux;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/**
 * Asks the kernel whether a file is still being written. It refuses a read lease on such a file.
 */
public enum FileWriters {
  NONE,
  SOME,
  /** The file is another user's, or its file system has no leases. */
  UNKNOWN;

  private static final int AT_FDCWD = -100;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;

  /** A writer that comes during the lease raises a signal. Unlike SIGIO, this one is ignored. */
  private static final int SIGURG = 23;

  public static FileWriters of(Path file) {
    var linux = new Linux();
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      int descriptor = linux.call(Call.OPENAT, AT_FDCWD, name, Linux.NONBLOCK_CLOEXEC);
      if (descriptor < 0) {
        return UNKNOWN;
      }
      int result = linux.call(Call.FCNTL, descriptor, F_SETSIG, SIGURG);
      result = result < 0 ? result : linux.call(Call.FCNTL, descriptor, F_SETLEASE, F_RDLCK);
      linux.call(Call.CLOSE, descriptor);
      return result == 0 ? NONE : result == -Linux.EAGAIN ? SOME : UNKNOWN;
    }
  }
}
