package latchkey.lab.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WanTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);
  private static final int SILENCE_MS = 200;

  private final Wan wan = new Wan(ROUND_TRIP);
  private ServerSocket inEast;
  private int fromWest;

  @BeforeEach
  void openRoute() throws IOException {
    inEast = new ServerSocket(0, 8, LOOPBACK);
    fromWest = wan.open(new Wan.Route("west", 0, "east", inEast.getLocalPort()));
  }

  @AfterEach
  void close() throws IOException {
    wan.close();
    inEast.close();
  }

  @Test
  void anExchangeTakesAtLeastTheRoundTrip() throws IOException {
    try (var west = dial();
        var east = inEast.accept()) {
      long start = System.nanoTime();
      west.getOutputStream().write(1);
      east.getOutputStream().write(east.getInputStream().read() + 1);

      assertThat(west.getInputStream().read()).isEqualTo(2);
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(ROUND_TRIP);
    }
  }

  @Test
  void moreThanAWindowArrivesWholeAndInOrder() throws IOException {
    var bytes = new byte[12 << 20];
    new Random(1).nextBytes(bytes);
    try (var west = dial();
        var east = inEast.accept()) {
      CompletableFuture.runAsync(
          () -> {
            try (west) {
              west.getOutputStream().write(bytes);
            } catch (IOException e) {
              throw new AssertionError(e);
            }
          });

      assertThat(east.getInputStream().readAllBytes()).isEqualTo(bytes);
    }
  }

  @Test
  void aCutHoldsBytesAndEvenACloseUntilTheHeal() throws IOException {
    var west = dial();
    try (var east = inEast.accept()) {
      wan.enforce(Cuts.NONE.cut("east"));
      west.getOutputStream().write(7);
      west.close();
      assertSilent(east);

      wan.enforce(Cuts.NONE);
      assertThat(east.getInputStream().readAllBytes()).containsExactly(7);
    }
  }

  @Test
  void aConnectionDialledInACutHangsEvenIfItsTargetIsDown() throws IOException {
    wan.enforce(Cuts.NONE.cut("west"));
    inEast.close();
    try (var west = dial()) {
      assertSilent(west);

      wan.enforce(Cuts.NONE);
      assertThat(west.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aOneWayCutLetsTheOtherWayThrough() throws IOException {
    try (var west = dial();
        var east = inEast.accept()) {
      wan.enforce(Cuts.NONE.cutLink("west", "east"));
      west.getOutputStream().write(1);
      east.getOutputStream().write(2);

      assertThat(west.getInputStream().read()).isEqualTo(2);
      assertSilent(east);
    }
  }

  @Test
  void healingARegionLeavesItsCutLinksCut() {
    Cuts cuts = Cuts.NONE.cutLink("west", "east").cut("west").heal("west");

    assertThat(cuts.block(new Direction("west", "east"))).isTrue();
    assertThat(cuts.block(new Direction("west", "central"))).isFalse();
  }

  private Socket dial() throws IOException {
    return new Socket(LOOPBACK, fromWest);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
