package latchkey.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** A cluster that lacks CPU misses its deadlines, so a test that times it needs enough of them. */
final class Cpus {
  private Cpus() {}

  /** CI must run every test in full, whatever its machine. */
  static boolean suffice(int needed) {
    return Runtime.getRuntime().availableProcessors() >= needed
        || "true".equals(System.getenv("CI"));
  }

  /** Skips the test otherwise. */
  static void require(int needed) {
    assumeTrue(suffice(needed), "its deadlines need " + needed + " CPUs");
  }
}
