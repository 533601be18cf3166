package latchkey.drill.load.plan;

import java.util.random.RandomGenerator;

/** The servers of one region, which have consecutive positions. */
public record Servers(int first, int count) {
  /** Devices and clients are configured with only a few, however many there are. */
  private static final int MOST_TRIES = 3;

  /** The n-th, going round. */
  public int get(int n) {
    return first + Math.floorMod(n, count);
  }

  public int after(int server) {
    return get(server - first + 1);
  }

  public int any(RandomGenerator random) {
    return first + random.nextInt(count);
  }

  /** Another one, if there is another. */
  public int anyBut(int server, RandomGenerator random) {
    return count == 1 ? first : get(server - first + random.nextInt(1, count));
  }

  /** How many are tried, one after another, before a request is given up. */
  public int tries() {
    return Math.min(count, MOST_TRIES);
  }
}
