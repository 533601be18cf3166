package latchkey.linux;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NapTest {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void bytesEndANapOnlyIfItNamesTheirDescriptor() throws Exception {
    var sockets = new Sockets();
    int fd = sockets.open(Sockets.Type.TCP, HOST);
    try (var listener = new ServerSocket(0, 1, HOST)) {
      sockets.connect(fd, new InetSocketAddress(HOST, listener.getLocalPort()));
      try (var accepted = listener.accept()) {
        accepted.getOutputStream().write(1);

        long beganNs = System.nanoTime();
        new Nap().take(1_500, List.of());
        assertThat(System.nanoTime() - beganNs).isGreaterThanOrEqualTo(1_500_000);

        new Nap().take(HOURS.toMicros(1), List.of(fd));
        assertThat(sockets.receive(fd)).isEqualTo(1);
      }
    } finally {
      sockets.close(fd);
    }
  }
}
