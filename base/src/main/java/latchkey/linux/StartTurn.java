package latchkey.linux;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A server's turn to start. A machine has one for each CPU. Without turns, hundreds of starts would
 * all end late, and would starve the members and servers that already answer.
 *
 * <p>A turn is the name of an abstract Unix socket, so it needs no shared folder and ends with its
 * process. Nothing is ever sent over it. Any process could take the names, so waiting is bounded.
 */
public final class StartTurn implements AutoCloseable {
  /** How often a holder should call {@link #showLife}. */
  public static final long LIFE_PERIOD_MS = 4000;

  private static final String STARTS = "latchkey-start-";

  /** A holder that shows no life for this long is probably paused. */
  private static final Duration HOLDER_PATIENCE = Duration.ofSeconds(10);

  /** The whole wait is at most this many times that. */
  private static final int MOST_PATIENCES = 6;

  /** After a holder has just gone, or does not listen yet. */
  private static final long RETRY_US = 5000;

  /** The holder that a server waits for may be paused, so it tries the other turns this often. */
  private static final long LOOK_AROUND_NS = 500_000_000;

  private static final short AF_UNIX = 1;
  private static final int SOCK_STREAM = 1;
  private static final int MOST_WAITERS = 500;

  private final Linux linux = new Linux();
  private final Arena arena = Arena.ofAuto();
  private int held = -1;

  private StartTurn() {}

  /** Blocks until one of the CPUs that this process may use has no other start. */
  public static StartTurn await() {
    return await(STARTS, Cpus.allowed(), HOLDER_PATIENCE);
  }

  /**
   * Blocks until no start waits for one of this process's CPUs, or for ten seconds. What a server
   * can do after it has opened its ports then keeps no other server from opening its own.
   */
  public static void awaitALull() throws InterruptedException {
    awaitALull(STARTS, Cpus.allowed(), HOLDER_PATIENCE);
  }

  /** A waiter is woken when its holder ends, so a turn that is found free had no waiter. */
  static boolean awaitALull(String prefix, int[] cpus, Duration patience)
      throws InterruptedException {
    long endNs = System.nanoTime() + patience.toNanos();
    try (var turn = new StartTurn()) {
      MemorySegment[] names = turn.addresses(prefix, cpus);
      do {
        NANOSECONDS.sleep(LOOK_AROUND_NS);
      } while (!turn.takeAny(names) && System.nanoTime() < endNs);
      return turn.isHeld();
    }
  }

  /** The machine's one turn for other work of this name, or empty while another process has it. */
  public static Optional<StartTurn> ifFree(String work) {
    var turn = new StartTurn();
    var name = new MemorySegment[] {turn.address("latchkey-" + work)};
    return Optional.of(turn).filter(it -> it.takeAny(name));
  }

  static StartTurn await(String prefix, int[] cpus, Duration patience) {
    var turn = new StartTurn();
    MemorySegment[] names = turn.addresses(prefix, cpus);
    long endNs = System.nanoTime() + MOST_PATIENCES * patience.toNanos();
    boolean moving = true;
    while (!turn.takeAny(names) && moving && System.nanoTime() < endNs) {
      moving = turn.awaitAnEnd(names, patience);
    }
    return turn;
  }

  public synchronized boolean isHeld() {
    return held >= 0;
  }

  /**
   * Hangs up on the waiters, who then wait anew. On a full machine they would otherwise take every
   * holder for a paused one, and all start at once. Any thread may call it.
   */
  public synchronized void showLife() {
    var waiters = new ArrayList<Integer>();
    while (isHeld() && waiters.size() < MOST_WAITERS) {
      int waiter = linux.call(Call.ACCEPT4, held, 0, 0, Linux.NONBLOCK_CLOEXEC, 0);
      if (waiter < 0) {
        break;
      }
      waiters.add(waiter);
    }
    waiters.forEach(waiter -> linux.call(Call.CLOSE, waiter));
  }

  /** Passes the turn on. Any thread may call it, and more than once. */
  @Override
  public synchronized void close() {
    if (isHeld()) {
      linux.call(Call.CLOSE, held);
      held = -1;
    }
  }

  private synchronized boolean takeAny(MemorySegment[] names) {
    if (isHeld()) {
      return true;
    }
    int socket = open();
    for (MemorySegment name : names) {
      if (linux.call(Call.BIND, socket, name.address(), name.byteSize()) == 0) {
        linux.call(Call.LISTEN, socket, Integer.MAX_VALUE, 0);
        held = socket;
        return true;
      }
    }
    linux.call(Call.CLOSE, socket);
    return false;
  }

  /**
   * Waits for one holder, so that an end wakes only a few. The connection becomes readable when
   * that one ends, or shows life.
   */
  private boolean awaitAnEnd(MemorySegment[] names, Duration patience) {
    MemorySegment name = names[ThreadLocalRandom.current().nextInt(names.length)];
    long endNs = System.nanoTime() + patience.toNanos();
    int socket = open();
    int connected = linux.call(Call.CONNECT, socket, name.address(), name.byteSize());
    var nap = new Nap();
    if (connected == 0) {
      long napNs = Math.min(LOOK_AROUND_NS, patience.toNanos());
      long dueNs;
      do {
        dueNs = System.nanoTime() + napNs;
        nap.take(NANOSECONDS.toMicros(napNs), List.of(socket));
      } while (System.nanoTime() >= dueNs && dueNs < endNs && !takeAny(names));
    } else {
      nap.take(RETRY_US, List.of());
    }
    linux.call(Call.CLOSE, socket);
    return (connected == 0 || connected == -Linux.ECONNREFUSED) && System.nanoTime() < endNs;
  }

  /** Where Unix sockets are forbidden, every call on the result fails, and nobody waits. */
  private int open() {
    return linux.call(Call.SOCKET, AF_UNIX, SOCK_STREAM | Linux.NONBLOCK_CLOEXEC, 0);
  }

  private MemorySegment[] addresses(String prefix, int[] cpus) {
    return Arrays.stream(cpus).mapToObj(it -> address(prefix + it)).toArray(MemorySegment[]::new);
  }

  private MemorySegment address(String name) {
    byte[] path = ("\0" + name).getBytes(US_ASCII);
    MemorySegment address = arena.allocate((long) Short.BYTES + path.length, Short.BYTES);
    address.asByteBuffer().order(ByteOrder.nativeOrder()).putShort(AF_UNIX).put(path);
    return address;
  }
}
