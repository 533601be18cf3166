package latchkey.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import latchkey.model.Prefix;
import org.junit.jupiter.api.Test;

class UpstreamServersTest {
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
