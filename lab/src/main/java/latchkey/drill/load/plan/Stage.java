package latchkey.drill.load.plan;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import latchkey.drill.load.net.Arrivals;
import latchkey.drill.load.net.Reactor;
import latchkey.drill.workload.RateCurve;
import latchkey.wire.Feature;

/**
 * What the actors on one thread share. The random source is that thread's alone.
 *
 * @param closingUs when requests may no longer start
 * @param level the cluster's feature level before the run
 */
public record Stage(
    Plan plan,
    Reactor reactor,
    RandomGenerator random,
    Recorder recorder,
    long closingUs,
    int level) {

  /** Whether the load may rely on this all through the run. */
  public boolean has(Feature feature) {
    return feature.isOnAt(level);
  }

  public long nowUs() {
    return reactor.nowUs();
  }

  public boolean chance(double share) {
    return random.nextDouble() < share;
  }

  /** A time from 0 to the limit. */
  public long upTo(long limitUs) {
    return random.nextLong(limitUs + 1);
  }

  /** Whether a request may still start at this time. */
  public boolean isOpenAt(long timeUs) {
    return timeUs < closingUs;
  }

  /** Poisson arrivals from time zero to the end of the run. */
  public void arrivals(double perSecond, RateCurve curve, LongConsumer arrival) {
    new Arrivals(reactor, random, perSecond, curve, plan.durationUs()).start(arrival);
  }

  /** Runs a task at a steady pace from the first time until before the second. */
  public void every(long periodUs, long fromUs, long untilUs, Runnable task) {
    if (fromUs < Math.min(untilUs, plan.durationUs())) {
      reactor.at(
          fromUs,
          () -> {
            task.run();
            every(periodUs, fromUs + periodUs, untilUs, task);
          });
    }
  }
}
