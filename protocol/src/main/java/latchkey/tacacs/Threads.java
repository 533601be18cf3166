package latchkey.tacacs;

/**
 * How many threads serve a port. Between the bounds, {@link Crew} follows the load.
 *
 * @param usual more serve only while these cannot keep up, since the server's other threads need
 *     CPUs too
 */
public record Threads(int least, int usual, int most) {
  private static final int MOST_USUAL = 8;
  private static final int MOST = 12;

  public static Threads exactly(int count) {
    return new Threads(count, count, count);
  }

  /** With only one, a costly request would hold up all others. */
  public static Threads forCpus(int cpus) {
    int least = Math.min(cpus, 2);
    return new Threads(least, Math.clamp(cpus * 3L / 4, least, MOST_USUAL), Math.min(cpus, MOST));
  }
}
