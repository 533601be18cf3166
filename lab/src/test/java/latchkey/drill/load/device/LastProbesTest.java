package latchkey.drill.load.device;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import latchkey.drill.history.Clock;
import latchkey.drill.load.net.Reactor;
import org.junit.jupiter.api.Test;

class LastProbesTest {
  private static final int LOGINS = 5;
  private static final int SERVERS = 100;

  @Test
  void everyProbeLeavesOnceInOrderAndAFewAtATime() throws InterruptedException {
    var reactor = Reactor.start("probes", new Clock(Clock.epochUs()), 0);
    var probes = new LastProbes(reactor);
    var sent = new ArrayList<Integer>();
    var sentUs = new ArrayList<Long>();
    var done = new CountDownLatch(LOGINS * SERVERS);
    for (int login = 0; login < LOGINS; login++) {
      var round =
          IntStream.range(login * SERVERS, (login + 1) * SERVERS)
              .<Runnable>mapToObj(
                  probe ->
                      () -> {
                        sent.add(probe);
                        sentUs.add(reactor.nowUs());
                        done.countDown();
                      });
      reactor.execute(() -> probes.add(round.iterator()));
    }

    assertThat(done.await(60, SECONDS)).isTrue();
    reactor.stop();
    assertThat(sent).isEqualTo(IntStream.range(0, LOGINS * SERVERS).boxed().toList());
    assertThat(sentUs.getLast() - sentUs.getFirst()).isGreaterThan(50 * Clock.MILLISECOND);
  }
}
