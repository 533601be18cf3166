package latchkey.linux;

/**
 * How many connections a server's two TCP ports may hold. Together they leave descriptors for its
 * links, audit log and snapshots.
 *
 * @param tacacsOfOne how many of the TACACS+ connections one address may hold
 */
public record Capacity(int https, int tacacs, int tacacsOfOne) {
  private static final int MOST_HTTPS = 10_000;
  private static final int MOST_TACACS = 65_536;
  private static final int MOST_RESERVED = 4096;

  /** Twice what one takes with its TLS state and an unfinished request. */
  private static final int HEAP_BYTES_PER_HTTPS = 128 << 10;

  public static Capacity ofThisProcess() {
    return of(Linux.openFileLimit(), Runtime.getRuntime().maxMemory());
  }

  static Capacity of(long openFiles, long heapBytes) {
    int https =
        Math.clamp(Math.min(openFiles / 4, heapBytes / HEAP_BYTES_PER_HTTPS), 1, MOST_HTTPS);
    long reserved = Math.min(openFiles / 4, MOST_RESERVED);
    return new Capacity(
        https,
        Math.clamp(openFiles - reserved - https, 1, MOST_TACACS),
        Math.clamp(Math.ceilDiv(openFiles * 9 / 10, 4), 1, MOST_TACACS / 4));
  }
}
