package latchkey.linux;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PollerTest {
  @Test
  void aSleepingPollerWakesOnceForTasksThatAreGivenOutTogether() throws InterruptedException {
    var ran = new AtomicInteger();
    try (var poller = new Poller()) {
      Thread sleeper = Thread.ofPlatform().daemon().start(() -> poller.poll(HOURS.toMicros(1)));
      while (Stream.of(sleeper.getStackTrace())
          .noneMatch(it -> it.getMethodName().equals("await"))) {
        Thread.sleep(1);
      }

      Poller.wakingOnce(
          () -> {
            poller.execute(ran::incrementAndGet);
            LockSupport.parkNanos(50_000_000);
            poller.execute(ran::incrementAndGet);
          });
      sleeper.join();
    }
    assertThat(ran).hasValue(2);
  }

  @Test
  void noTaskIsSleptThrough() {
    int count = 2000;
    var ran = new AtomicInteger();
    try (var poller = new Poller()) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                var done = new Semaphore(0);
                for (int i = 0; i < count; i++) {
                  poller.execute(
                      () -> {
                        ran.incrementAndGet();
                        done.release();
                      });
                  done.acquireUninterruptibly();
                }
              });
      while (ran.get() < count) {
        poller.poll(HOURS.toMicros(1));
      }
    }
    assertThat(ran).hasValue(count);
  }
}
