package latchkey.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PoolTest {
  private static final Transport.Request STATUS =
      new Transport.Request("/v1/status", null, null, Duration.ofMinutes(1));

  @Test
  void aServerThatHangsInTheHandshakeIsSilentAndNotBusy() throws IOException {
    var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (var hung = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      URI server = URI.create("https://127.0.0.1:" + hung.getLocalPort());
      var pool = new Pool(server, false, SslContextBuilder.forClient().build(), threads.next());

      assertThatThrownBy(pool.send(STATUS)::join)
          .cause()
          .isInstanceOfSatisfying(
              NoAnswerException.class, it -> assertThat(it.turnedAway()).isFalse());
    } finally {
      var _ = threads.shutdownGracefully();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesNextAddressIsDialledIfTheFirstRefusesOrHangs(boolean hangs) throws IOException {
    var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    InetAddress[] addresses = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")
    };
    try (var second = new ServerSocket(0, 1, addresses[1]);
        var _ = hangs ? new ServerSocket(second.getLocalPort(), 1, addresses[0]) : null) {
      second.setSoTimeout(20_000);
      URI server = URI.create("https://shared.invalid:" + second.getLocalPort());
      var tls = SslContextBuilder.forClient().build();

      var _ = new Pool(server, false, tls, threads.next(), _ -> addresses).send(STATUS);

      try (var dialled = second.accept()) {
        assertThat(dialled.getInputStream().read()).as("a handshake").isEqualTo(22);
      }
    } finally {
      var _ = threads.shutdownGracefully();
    }
  }

  @Test
  void aBadCertificateIsReportedThoughTheNextAddressIsClosed() {
    var bad = new Dial.Failure(new SSLException("untrusted"), true);
    var closed = new Dial.Failure(new ConnectException(), false);
    var failures = List.of(closed, bad, closed).iterator();

    var end =
        Dial.any(
            new EmbeddedChannel().eventLoop(),
            Collections.nCopies(3, InetAddress.getLoopbackAddress()),
            _ -> CompletableFuture.completedFuture(Optional.of(failures.next())));

    assertThat(end).isCompletedWithValue(Optional.of(bad));
  }

  @Test
  void aSlowAddressStillCountsOnceTheNextHasFailed() {
    var clock = new EmbeddedChannel();
    var slow = new CompletableFuture<Optional<Dial.Failure>>();
    var closed = Optional.of(new Dial.Failure(new ConnectException(), false));
    var attempts = List.of(slow, CompletableFuture.completedFuture(closed)).iterator();
    var end =
        Dial.any(
            clock.eventLoop(),
            Collections.nCopies(2, InetAddress.getLoopbackAddress()),
            _ -> attempts.next());

    clock.advanceTimeBy(5, TimeUnit.SECONDS);
    clock.runPendingTasks();
    assertThat(attempts).isExhausted();
    slow.complete(Optional.empty());

    assertThat(end).isCompletedWithValue(Optional.empty());
  }

  @Test
  void anIdleConnectionIsClosedButNotOneThatAwaitsAnAnswer() {
    var connection = new ClientConnection(URI.create("https://127.0.0.1"), _ -> {});
    var channel = new EmbeddedChannel(connection);
    connection.carry(STATUS, new CompletableFuture<>());

    channel.advanceTimeBy(2 * ClientConnection.IDLE_S, TimeUnit.SECONDS);
    channel.runPendingTasks();
    channel.writeInbound(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
    assertThat(connection.isOpen()).isTrue();

    channel.advanceTimeBy(ClientConnection.IDLE_S, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(connection.isOpen()).isFalse();
    channel.finishAndReleaseAll();
  }
}
