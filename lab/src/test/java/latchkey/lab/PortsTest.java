package latchkey.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortsTest {
  /** So many that two labs would collide by chance if nothing kept them apart. */
  private static final int MANY = 3000;

  @Test
  void labsThatStartTogetherShareNoPort() {
    try (var one = new Ports();
        var other = new Ports()) {
      assertThat(Stream.concat(take(one).stream(), take(other).stream())).doesNotHaveDuplicates();
    }
  }

  @Test
  void aLabKeepsItsPortsWhileOnlyItsGuardsAreBound() throws IOException {
    var guards = new ArrayList<ServerSocket>();
    List<Integer> kept;
    try (var ports = new Ports()) {
      kept = take(ports);
      for (int guard : ports.guards()) {
        guards.add(new ServerSocket(guard, 1, InetAddress.getLoopbackAddress()));
      }
    }
    try (var later = new Ports()) {
      assertThat(take(later)).doesNotContainAnyElementsOf(kept);
    } finally {
      for (ServerSocket guard : guards) {
        guard.close();
      }
    }
  }

  private static List<Integer> take(Ports ports) {
    return Stream.generate(ports::take).limit(MANY).toList();
  }
}
