package latchkey.linux;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * How many connections a server's two TCP ports may hold. TACACS+ may use what HTTPS does not, but
 * for a few places. Together they leave descriptors for the links, audit log and snapshots.
 */
public final class Capacity {
  private static final int MOST_HTTPS = 10_000;
  private static final int MOST_TACACS = 65_536;
  private static final int LEAST_RESERVED = 512;
  private static final int MOST_RESERVED = 4096;

  /** Twice what one takes with its TLS state and an unfinished request. */
  private static final int HEAP_BYTES_PER_HTTPS = 128 << 10;

  private static final Capacity OF_THIS_PROCESS =
      new Capacity(Linux.openFileLimit(), Runtime.getRuntime().maxMemory());

  private record Counted(IntSupplier limit, AtomicInteger held) implements Quota {
    @Override
    public int most() {
      return limit.getAsInt();
    }

    @Override
    public void add(int connections) {
      held.addAndGet(connections);
    }
  }

  private final Quota https;
  private final Quota tacacs;
  private final int tacacsOfOne;

  Capacity(long openFiles, long heapBytes) {
    int mostHttps =
        Math.clamp(Math.min(openFiles / 4, heapBytes / HEAP_BYTES_PER_HTTPS), 1, MOST_HTTPS);
    long keptForHttps = Math.min(openFiles / 20, mostHttps);
    long both =
        openFiles
            - Math.clamp(openFiles / 20, Math.min(openFiles / 4, LEAST_RESERVED), MOST_RESERVED);
    var ofHttps = new AtomicInteger();
    var ofTacacs = new AtomicInteger();
    https = new Counted(() -> Math.clamp(both - ofTacacs.get(), 1, mostHttps), ofHttps);
    tacacs =
        new Counted(
            () -> Math.clamp(both - Math.max(ofHttps.get(), keptForHttps), 1, MOST_TACACS),
            ofTacacs);
    tacacsOfOne = Math.clamp(Math.ceilDiv(openFiles * 9 / 10, 4), 1, MOST_TACACS / 4);
  }

  public static Capacity ofThisProcess() {
    return OF_THIS_PROCESS;
  }

  public Quota https() {
    return https;
  }

  public Quota tacacs() {
    return tacacs;
  }

  /** How many of the TACACS+ connections one address may hold. */
  public int tacacsOfOne() {
    return tacacsOfOne;
  }
}
