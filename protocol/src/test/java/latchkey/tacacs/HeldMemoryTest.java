package latchkey.tacacs;

import static latchkey.tacacs.FakeDevice.ADDRESS;
import static latchkey.tacacs.FakeDevice.BALANCER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeldMemoryTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void theDeviceThatHoldsMostPaysThoughAnotherAskedLast() {
    var holdings = new Holdings<String>(100);
    holdings.set("modest", BALANCER, 10);
    holdings.set("old", ADDRESS, 45);
    holdings.set("new", ADDRESS, 45);
    assertThat(holdings.surplus()).isNull();

    holdings.set("modest", BALANCER, 11);
    assertThat(holdings.surplus()).isEqualTo("old");

    holdings.set("old", ADDRESS, 0);
    assertThat(holdings.surplus()).isNull();
  }

  @Test
  void anUnfinishedPacketCounts() throws IOException {
    var packet = ByteBuffer.allocate(6000).putInt(0xc0020100).putInt(1).putInt(65_000);
    assertClosedForItsMemory(packet.array());
  }

  @Test
  void openPromptsCount() throws IOException {
    var starts = ByteBuffer.allocate(1000);
    for (int session = 0; session < 3; session++) {
      var start =
          new AuthenticationStart(
              AuthenticationStart.ACTION_LOGIN,
              1,
              AuthenticationStart.ASCII,
              1,
              new Caller("alice", "tty1", ""),
              "");
      starts.put(Wire.opening(start, session, true));
    }
    assertClosedForItsMemory(Arrays.copyOf(starts.array(), starts.position()));
  }

  private static void assertClosedForItsMemory(byte[] sent) throws IOException {
    var device = new FakeDevice();
    try (var listener =
            TacacsListener.open(
                new InetSocketAddress(LOOPBACK, 0), device, () -> 8, 2, Threads.exactly(1), 5000);
        var socket = new Socket(LOOPBACK, listener.port(), ADDRESS, 0)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(sent);
      socket.getInputStream().readAllBytes();
    }
    assertThat(device.complaints).containsExactly("its connections hold too much memory");
  }
}
