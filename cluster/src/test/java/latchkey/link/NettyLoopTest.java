package latchkey.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  /** Timers are looked at when sockets are. A slow machine only makes the count smaller. */
  @Test
  void anEndlessStreamOfTasksLeavesRoomForTheRest() {
    var ran = new AtomicInteger();
    var ranBeforeTheTimer = new CompletableFuture<Integer>();
    try (var loop = new NettyLoop("test")) {
      loop.execute(
          new Runnable() {
            @Override
            public void run() {
              if (ran.getAndIncrement() == 0) {
                loop.schedule(0, () -> ranBeforeTheTimer.complete(ran.get()));
              }
              LockSupport.parkNanos(MILLISECONDS.toNanos(1));
              if (!ranBeforeTheTimer.isDone()) {
                loop.execute(this);
              }
            }
          });

      assertThat(ranBeforeTheTimer.join()).isLessThan(200);
    }
  }
}
