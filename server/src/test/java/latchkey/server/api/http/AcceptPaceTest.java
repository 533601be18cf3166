package latchkey.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptPaceTest {
  private final EmbeddedChannel listening = new EmbeddedChannel();
  private final List<Integer> waitedAt = new ArrayList<>();

  @Test
  void aFullPortWaitsForItsWorkersAfterEachSmallSurplus() {
    accept(300, -5);

    assertThat(waitedAt).containsExactly(128, 256);
  }

  @Test
  void aPortWithRoomTakesABurstWithoutWaiting() {
    accept(1200, 1000);

    assertThat(waitedAt).containsExactly(1128);
    assertThat(listening.inboundMessages()).hasSize(1200);
  }

  private void accept(int connections, int freePlaces) {
    listening
        .pipeline()
        .addLast(
            new AcceptPace(
                () -> freePlaces, () -> waitedAt.add(listening.inboundMessages().size())));
    for (int i = 0; i < connections; i++) {
      listening.writeInbound(i);
    }
  }
}
