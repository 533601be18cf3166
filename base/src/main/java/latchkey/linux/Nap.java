package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Collection;

/** One thread's short sleeps, which only a few of its descriptors may end. */
public final class Nap {
  /** Each descriptor costs time in each nap. For more, a {@link Poller} is cheaper. */
  public static final int MOST_DESCRIPTORS = 16;

  private static final int POLLFD_BYTES = 8;
  private static final short POLLIN = 1;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment polled = arena.allocate(MOST_DESCRIPTORS * POLLFD_BYTES, Long.BYTES);
  private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);

  /** Returns after that long, or once one of these can be read, or earlier for no reason. */
  public void take(long timeoutUs, Collection<Integer> descriptors) {
    long at = 0;
    for (int fd : descriptors) {
      polled.set(JAVA_INT, at, fd);
      polled.set(JAVA_SHORT, at + Integer.BYTES, POLLIN);
      at += POLLFD_BYTES;
    }
    Linux.writeTimespec(timeoutUs, timeout);
    linux.call(Call.PPOLL, polled.address(), descriptors.size(), timeout.address());
  }
}
