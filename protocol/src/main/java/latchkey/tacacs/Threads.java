package latchkey.tacacs;

/**
 * How many threads serve a port. A full thread needs less CPU for each request than one that sleeps
 * between them, so few do the usual work. See journal/device-threads.md.
 *
 * @param usual these have the listening sockets
 * @param spare these sleep until connections queue at one of those
 */
public record Threads(int usual, int spare) {
  private static final int MOST_USUAL = 8;
  private static final int MOST = 16;

  public static Threads exactly(int count) {
    return new Threads(count, 0);
  }

  /** A server's other threads need the rest, except in an overload. */
  public static Threads forCpus(int cpus) {
    int usual = Math.clamp(cpus * 3L / 4, Math.min(cpus, 2), MOST_USUAL);
    return new Threads(usual, Math.min(cpus, MOST) - usual);
  }

  int all() {
    return usual + spare;
  }
}
