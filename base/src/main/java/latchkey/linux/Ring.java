package latchkey.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends on many sockets in one system call, through io_uring. For one thread.
 *
 * <p>It is only a short cut. What it does not send stays in its queue for {@link Sockets#send}, and
 * that is everything where Linux is older than 6.6 or forbids io_uring.
 */
public final class Ring implements AutoCloseable {
  /** The most sockets for one call. A power of two. */
  public static final int ENTRIES = 32;

  private static final int SLOT_BYTES = 256;

  /** The largest page that either kind of CPU uses. */
  private static final int PAGE_BYTES = 1 << 16;

  /** IORING_SETUP_SUBMIT_ALL, _NO_MMAP and _NO_SQARRAY. */
  private static final int SETUP_FLAGS = 1 << 7 | 1 << 14 | 1 << 16;

  private static final byte OP_SEND = 26;
  private static final int ENTER_GETEVENTS = 1;

  /** MSG_NOSIGNAL | MSG_DONTWAIT, so that every send ends within the call. */
  private static final int SEND_FLAGS = 0x4000 | 0x40;

  private static final int SQE_BYTES = 64;
  private static final int CQE_BYTES = 16;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment sqes = arena.allocate(PAGE_BYTES, PAGE_BYTES);
  private final MemorySegment rings = arena.allocate(PAGE_BYTES, PAGE_BYTES);
  private final MemorySegment slots = arena.allocate((long) ENTRIES * SLOT_BYTES);
  private final List<ByteQueue> queues = new ArrayList<>(ENTRIES);
  private final int sqTailAt;
  private final int cqHeadAt;
  private final int cqTailAt;
  private final int cqesAt;

  /** Negative if there is no ring. */
  private int fd;

  /** How many sends the kernel has taken, and so also how many it has ended. */
  private int taken;

  public Ring() {
    MemorySegment params = arena.allocate(120, Long.BYTES); // struct io_uring_params
    params.set(JAVA_INT, 8, SETUP_FLAGS);
    params.set(JAVA_LONG, 72, sqes.address()); // sq_off.user_addr
    params.set(JAVA_LONG, 112, rings.address()); // cq_off.user_addr
    fd = linux.call(Call.IO_URING_SETUP, ENTRIES, params.address(), 0);
    sqTailAt = params.get(JAVA_INT, 44);
    cqHeadAt = params.get(JAVA_INT, 80);
    cqTailAt = params.get(JAVA_INT, 84);
    cqesAt = params.get(JAVA_INT, 100);
  }

  /** False if this kernel gives no ring, and after {@link #close}. */
  public boolean isOpen() {
    return fd >= 0;
  }

  /** Nobody may change the queue until {@link #send}. */
  public void add(int socket, ByteQueue queue) {
    int index = queues.size();
    if (!isOpen() || index == ENTRIES || queue.isEmpty() || queue.size() > SLOT_BYTES) {
      return;
    }
    long slot = (long) index * SLOT_BYTES;
    long sqe = (long) Math.floorMod(taken + index, ENTRIES) * SQE_BYTES; // struct io_uring_sqe
    sqes.set(JAVA_BYTE, sqe, OP_SEND);
    sqes.set(JAVA_INT, sqe + 4, socket);
    sqes.set(JAVA_LONG, sqe + 16, slots.address() + slot);
    sqes.set(JAVA_INT, sqe + 24, queue.copyTo(slots, slot, SLOT_BYTES));
    sqes.set(JAVA_INT, sqe + 28, SEND_FLAGS);
    sqes.set(JAVA_LONG, sqe + 32, index);
    queues.add(queue);
  }

  /** Takes from each queue what its socket has room for. */
  public void send() {
    if (queues.isEmpty()) {
      return;
    }
    int count = queues.size();
    rings.set(JAVA_INT, sqTailAt, taken + count);
    int submitted = Math.max(0, Linux.callBlind(Call.IO_URING_ENTER, fd, count, 0, 0, 0));
    while (rings.get(JAVA_INT, cqTailAt) != taken + submitted) {
      linux.call(Call.IO_URING_ENTER, fd, 0, submitted, ENTER_GETEVENTS, 0);
    }
    for (int i = 0; i < submitted; i++) {
      long cqe = cqesAt + (long) Math.floorMod(taken++, 2 * ENTRIES) * CQE_BYTES;
      int sent = rings.get(JAVA_INT, cqe + 8); // struct io_uring_cqe
      queues.get((int) rings.get(JAVA_LONG, cqe)).drop(Math.max(0, sent));
    }
    rings.set(JAVA_INT, cqHeadAt, taken);
    queues.clear();
    if (submitted < count) {
      close(); // or a later call would send the rest a second time
    }
  }

  @Override
  public void close() {
    if (isOpen()) {
      linux.call(Call.CLOSE, fd);
      fd = -1;
    }
  }
}
