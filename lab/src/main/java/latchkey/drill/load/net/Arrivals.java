package latchkey.drill.load.net;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import latchkey.drill.history.Clock;
import latchkey.drill.workload.RateCurve;

/**
 * Poisson arrivals from time zero. They are drawn at the curve's highest rate and thinned, and each
 * follows from the last one's due time, so a slow cluster or a late thread cannot lower the rate.
 */
public record Arrivals(
    Reactor reactor, RandomGenerator random, double perSecond, RateCurve curve, long untilUs) {

  /** Gives each arrival its due time. */
  public void start(LongConsumer arrival) {
    next(0, curve.max(), arrival);
  }

  private void next(double lastS, double highest, LongConsumer arrival) {
    double dueS = lastS + random.nextExponential() / (perSecond * highest);
    if (dueS * Clock.SECOND < untilUs) {
      long dueUs = reactor.nextTick(Clock.micros(dueS));
      reactor.at(
          dueUs,
          () -> {
            if (random.nextDouble(highest) < curve.at(dueS)) {
              arrival.accept(dueUs);
            }
            next(dueS, highest, arrival);
          });
    }
  }
}
