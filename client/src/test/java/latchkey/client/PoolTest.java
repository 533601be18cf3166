package latchkey.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PoolTest {
  @Test
  void aServerThatHangsInTheHandshakeIsSilentAndNotBusy() throws IOException {
    var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (var hung = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      URI server = URI.create("https://127.0.0.1:" + hung.getLocalPort());
      var pool = new Pool(server, false, SslContextBuilder.forClient().build(), threads.next());
      var request = new Transport.Request("/v1/status", null, null, Duration.ofMinutes(1));

      assertThatThrownBy(pool.send(request)::join)
          .cause()
          .isInstanceOfSatisfying(
              NoAnswerException.class, it -> assertThat(it.turnedAway()).isFalse());
    } finally {
      var _ = threads.shutdownGracefully();
    }
  }
}
