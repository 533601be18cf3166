package latchkey.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComplaintsTest {
  private final List<String> log = new ArrayList<>();
  private long nowMs;
  private final Complaints complaints = new Complaints(() -> nowMs, log::add);

  @Test
  void aRepeatedProblemIsLoggedOnceAMinuteWithACount() {
    for (int i = 0; i < 3; i++) {
      wrongKeyFrom(1);
    }
    nowMs += Complaints.WINDOW_MS;
    wrongKeyFrom(1);

    String line = "dropped what came from 192.0.2.1: wrong key";
    assertThat(log).containsExactly(line, "2 more drops were not logged", line);
  }

  @Test
  void manySendersCannotFloodTheLog() {
    for (int host = 0; host < 256; host++) {
      wrongKeyFrom(host);
    }
    assertThat(log).hasSize(Complaints.MAX_PER_WINDOW);
  }

  private void wrongKeyFrom(int host) {
    complaints.add(InetAddress.ofLiteral("192.0.2." + host), "wrong key");
  }
}
