package latchkey.drill.load.net;

import static latchkey.drill.history.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import latchkey.drill.history.Clock;
import latchkey.drill.workload.RateCurve;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ArrivalsTest {
  @Test
  @Timeout(30)
  void aThreadThatIsAMinuteLateStillOffersTheCurvesRate() {
    var reactor = Reactor.start("test", new Clock(Clock.epochUs() - 60 * SECOND), 0);
    var ramp = new RateCurve(List.of(new RateCurve.Point(0, 0), new RateCurve.Point(10, 2)));
    var arrivals = new Arrivals(reactor, new SplittableRandom(1), 4_000, ramp, 11 * SECOND);
    var perFiveSeconds = new int[3];
    var pastTen = new CompletableFuture<Void>();

    reactor.execute(
        () ->
            arrivals.start(
                dueUs -> {
                  perFiveSeconds[(int) (dueUs / (5 * SECOND))]++;
                  if (dueUs >= 10 * SECOND) {
                    pastTen.complete(null);
                  }
                }));
    pastTen.join();
    reactor.stop();

    assertThat(perFiveSeconds[0]).isCloseTo(10_000, withinPercentage(4));
    assertThat(perFiveSeconds[1]).isCloseTo(30_000, withinPercentage(4));
  }

  @Test
  @Timeout(30)
  void overdueArrivalsDoNotQueueBehindLaterWork() {
    var reactor = Reactor.start("test", new Clock(Clock.epochUs() - 60 * SECOND), 0);
    var arrivals = new Arrivals(reactor, new SplittableRandom(1), 1_000, RateCurve.LEVEL, SECOND);
    var arrived = new int[1];
    var beforeLaterWork = new CompletableFuture<Integer>();

    reactor.execute(
        () -> {
          reactor.after(0, () -> beforeLaterWork.complete(arrived[0]));
          arrivals.start(_ -> arrived[0]++);
        });

    assertThat(beforeLaterWork.join()).isCloseTo(1_000, withinPercentage(10));
    reactor.stop();
  }
}
