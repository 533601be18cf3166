package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** An experiment. */
public final class AcceptQueue {
  private final Linux linux = new Linux();
  private final MemorySegment info = Arena.ofAuto().allocate(32, 4);

  public int length(int fd) {
    info.set(JAVA_INT, 28, 28);
    return linux.call(Call.GETSOCKOPT, fd, 6, 11, info.address(), info.address() + 28) == 0 ? info.get(JAVA_INT, 24) : 0;
  }
}
