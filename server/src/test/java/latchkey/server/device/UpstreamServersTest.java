package latchkey.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import latchkey.model.Prefix;
import org.junit.jupiter.api.Test;

class UpstreamServersTest {
  @Test
  void aBoxWhoseCopiesFailLeavesTurnsAndRoomForAnother() throws Exception {
    var servers = new UpstreamServers();
    var mended = new CountDownLatch(1);
    var sent = new CountDownLatch(1);
    var lost = new AtomicInteger();
    try {
      for (int n = 0; n < 200; n++) {
        servers.retry(
            Prefix.parse("192.0.2.1"),
            200_000,
            () -> mended.await(1, TimeUnit.MINUTES),
            lost::incrementAndGet);
      }
      assertThat(lost).hasPositiveValue();

      servers.retry(
          Prefix.parse("192.0.2.2"),
          200_000,
          () -> {
            sent.countDown();
            return true;
          },
          () -> {});

      assertThat(sent.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      mended.countDown();
    }
  }

  @Test
  void boxesWithManyOpenPromptsLeaveRoomForAnother() {
    var servers = new UpstreamServers();
    var typed = new CountDownLatch(1);
    try {
      assertThat(
              IntStream.of(1, 2, 3)
                  .mapToObj(box -> Prefix.parse("192.0.2." + box))
                  .map(
                      box ->
                          IntStream.range(0, 600)
                              .filter(_ -> servers.startLogin(box, typed::await))
                              .count()))
          .containsExactly(256L, 128L, 64L);
    } finally {
      typed.countDown();
    }
  }
}
