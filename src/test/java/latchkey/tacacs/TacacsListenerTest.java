package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static latchkey.tacacs.FakeDevice.ADDRESS;
import static latchkey.tacacs.FakeDevice.PERMIT;
import static latchkey.tacacs.FakeDevice.SHOW;
import static latchkey.tacacs.Wire.opening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TacacsListenerTest {
  private static final int MAX_CONNECTIONS = 4;

  private final FakeDevice device = new FakeDevice();
  private final TacacsListener listener =
      TacacsListener.open(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), device, MAX_CONNECTIONS, 1);
  private final InetSocketAddress server = listener.address();

  TacacsListenerTest() throws IOException {}

  @AfterEach
  void stop() {
    listener.close();
  }

  @Test
  void aDeviceThatHasStoppedSendingStillGetsALateReply() throws Exception {
    device.decision =
        () -> new CompletableFuture<AuthorizationReply>().completeOnTimeout(PERMIT, 1, SECONDS);
    try (Socket socket = connect(ADDRESS)) {
      socket.getOutputStream().write(opening(SHOW, 1, true));
      socket.shutdownOutput();
      Packet reply = Packet.read(ByteBuffer.wrap(socket.getInputStream().readAllBytes()));
      assertThat(reply.open(FakeDevice.KEY)).isEqualTo(PERMIT);
    }
  }

  @Test
  void anUnknownSenderIsClosedAtOnce() throws Exception {
    try (Socket socket = connect(FakeDevice.STRANGER)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(device.complaints).containsExactly("no device has this address");
  }

  @Test
  void aDeviceAtItsShareOfConnectionsLeavesRoomForOthers() throws Exception {
    try (Socket _ = connect(ADDRESS);
        Socket second = connect(ADDRESS);
        Socket other = connect(FakeDevice.BALANCER)) {
      assertThat(second.getInputStream().read()).isEqualTo(-1);
      other.getOutputStream().write(ProxyHeader.encode(new InetSocketAddress(ADDRESS, 1)));
      other.getOutputStream().write(opening(SHOW, 1, false));
      assertThat(other.getInputStream().readAllBytes()).isNotEmpty();
    }
    assertThat(device.complaints).containsExactly("too many connections");
  }

  @Test
  void aDeviceThatNeverReadsIsDropped() throws Exception {
    device.decision =
        () -> CompletableFuture.completedFuture(AuthorizationReply.fail("x".repeat(9000)));
    try (Socket socket = connect(ADDRESS)) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                while (true) {
                  socket.getOutputStream().write(opening(SHOW, 1, true));
                }
              });
    }
    assertThat(device.complaints).contains("it does not read its replies");
  }

  private Socket connect(InetAddress from) throws IOException {
    return new Socket(server.getAddress(), server.getPort(), from, 0);
  }
}
