package latchkey.drill.load.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class NearestTest {
  private static final List<String> HOSTS =
      List.of("203.0.113.1", "203.0.113.2", "127.0.0.1", "203.0.113.3", "127.0.0.2");

  @Test
  void serversOnThisMachineComeFirst() {
    assertThat(nearest(new Servers(2, 3))).containsExactly(2, 4);
  }

  @Test
  void anyServerWillDoInARegionThatHasNoneHere() {
    assertThat(nearest(new Servers(0, 2))).containsExactly(0, 1);
  }

  private static List<Integer> nearest(Servers region) {
    return Nearest.among(region, server -> URI.create("https://" + HOSTS.get(server))).positions();
  }
}
