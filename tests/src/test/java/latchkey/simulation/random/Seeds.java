package latchkey.simulation.random;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.simulation.Invariant;
import latchkey.simulation.Tally;

/** Runs a range of seeds in parallel. For a single seed, it also tells the story of the run. */
public final class Seeds {
  private static final String USAGE =
      "Usage: scripts/simulate.sh [--moving | --locking | --growing | --draining] FIRST_SEED [COUNT [THREADS]]";

  /** After this many failures, the rest of the range would tell nothing new. */
  private static final int ENOUGH_FAILURES = 20;

  private final Tally tally = new Tally();
  private final Map<Long, Throwable> failures = new TreeMap<>();
  private final RandomRun.Mode mode;
  private long runs;

  private Seeds(RandomRun.Mode mode) {
    this.mode = mode;
  }

  public static Seeds run(long first, long count, int threads) {
    return run(RandomRun.Mode.MIXED, first, count, threads);
  }

  public static Seeds run(RandomRun.Mode mode, long first, long count, int threads) {
    var seeds = new Seeds(mode);
    var next = new AtomicLong(first);
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(
            () ->
                LongStream.generate(next::getAndIncrement)
                    .takeWhile(seed -> seed < first + count && seeds.wantsMore())
                    .forEach(seeds::runOne));
      }
    }
    return seeds;
  }

  public static void main(String[] words) {
    RandomRun.Mode mode =
        switch (words.length == 0 ? "" : words[0]) {
          case "--moving" -> RandomRun.Mode.MOVING;
          case "--locking" -> RandomRun.Mode.LOCKING;
          case "--growing" -> RandomRun.Mode.GROWING;
          case "--draining" -> RandomRun.Mode.DRAINING;
          default -> RandomRun.Mode.MIXED;
        };
    String[] args = Arrays.copyOfRange(words, mode == RandomRun.Mode.MIXED ? 0 : 1, words.length);
    if (args.length < 1 || args.length > 3 || !Stream.of(args).allMatch(Seeds::isNumber)) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long first = Long.parseLong(args[0]);
    if (args.length == 1) {
      var run = new RandomRun(first, mode);
      try {
        run.run();
      } finally {
        run.story().forEach(System.out::println);
      }
      System.out.printf("Seed %d is clean. Fingerprint %016x.%n", first, run.fingerprint());
      return;
    }
    int threads =
        args.length > 2 ? Integer.parseInt(args[2]) : Runtime.getRuntime().availableProcessors();
    Seeds seeds = run(mode, first, Long.parseLong(args[1]), Math.max(1, threads));
    seeds.print();
    System.exit(seeds.failures.isEmpty() ? 0 : 1);
  }

  /** Of the runs that were clean. */
  public Tally tally() {
    return tally;
  }

  public Map<Long, Throwable> failures() {
    return failures;
  }

  private void runOne(long seed) {
    try {
      count(new RandomRun(seed, mode).run().tally());
    } catch (Error | RuntimeException failure) {
      count(seed, failure);
    }
  }

  private synchronized void count(Tally clean) {
    runs++;
    tally.add(clean);
  }

  private synchronized void count(long seed, Throwable failure) {
    runs++;
    failures.put(seed, failure);
    Object why = failure instanceof AssertionError ? failure.getMessage() : failure;
    System.out.printf("seed %d: %s%n", seed, why);
  }

  private synchronized boolean wantsMore() {
    return failures.size() < ENOUGH_FAILURES;
  }

  private void print() {
    for (Invariant invariant : Invariant.values()) {
      System.out.printf("%,14d  %s%n", tally.tested(invariant), invariant);
    }
    System.out.printf("%d seeds, %d failed%n", runs, failures.size());
  }

  private static boolean isNumber(String text) {
    return text.matches("[0-9]{1,9}");
  }
}
