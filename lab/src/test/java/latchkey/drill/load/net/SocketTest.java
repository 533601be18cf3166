package latchkey.drill.load.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.linux.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SocketTest implements Socket.Listener {
  private static final InetAddress SERVER = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress DEVICE = InetAddress.ofLiteral("127.1.2.3");

  private final Reactor reactor = Reactor.start("test", new Clock(Clock.epochUs()), 0);
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private volatile long heardUs;

  @AfterEach
  void stop() {
    reactor.stop();
    reactor.ended().join();
  }

  @Test
  void aStreamComesFromTheDevicesAddressAndArrivesWhole() throws Exception {
    var large = new byte[8 << 20];
    new Random(1).nextBytes(large);
    try (var listener = new ServerSocket(0, 1, SERVER)) {
      send(Sockets.Type.TCP, listener.getLocalSocketAddress(), large);
      try (var accepted = listener.accept()) {
        assertThat(accepted.getInetAddress()).isEqualTo(DEVICE);
        assertThat(accepted.getInputStream().readNBytes(large.length)).isEqualTo(large);
        accepted.getOutputStream().write(42);
        assertThat(heard.poll(10, SECONDS)).isEqualTo(new byte[] {42});
      }
      assertThat(heard.poll(10, SECONDS)).isEqualTo(Answer.BROKEN);
    }
  }

  @Test
  void aDatagramGetsItsReply() throws Exception {
    try (var server = DatagramChannel.open().bind(new InetSocketAddress(SERVER, 0))) {
      send(Sockets.Type.UDP, server.getLocalAddress(), new byte[] {1, 2});
      var buffer = ByteBuffer.allocate(10);
      SocketAddress device = server.receive(buffer);
      server.send(buffer.flip(), device);

      assertThat(heard.poll(10, SECONDS)).isEqualTo(new byte[] {1, 2});
    }
  }

  @Test
  void aPortThatDoesNotListenIsUnreached() throws Exception {
    try (var bound = SocketChannel.open().bind(new InetSocketAddress(SERVER, 0))) {
      send(Sockets.Type.TCP, bound.getLocalAddress(), new byte[] {1});

      assertThat(heard.poll(10, SECONDS)).isEqualTo(Answer.UNREACHED);
    }
  }

  @Test
  void aDescriptorThatIsUsedAgainCarriesNothingOverFromItsLastDevice() throws Exception {
    try (var listener = new ServerSocket(0, 1, SERVER)) {
      for (byte host = 1; host <= 3; host++) {
        var device = InetAddress.getByAddress(new byte[] {127, 1, 2, host});
        Socket socket = connect(device, listener, new byte[] {host});
        try (var accepted = listener.accept()) {
          assertThat(accepted.getInetAddress()).isEqualTo(device);
          assertThat(accepted.getInputStream().read()).isEqualTo(host);
          accepted.getOutputStream().write(host);
          assertThat(heard.poll(10, SECONDS)).isEqualTo(new byte[] {host});
          CompletableFuture.runAsync(socket::close, reactor).join();
        }
      }
    }
  }

  @Test
  void aRequestThatWasGivenUpStillReachesAServerThatReadsLate() throws Exception {
    try (var listener = new ServerSocket(0, 1, SERVER)) {
      Socket socket = connect(DEVICE, listener, new byte[] {7});
      CompletableFuture.runAsync(socket::close, reactor).join();

      try (var accepted = listener.accept()) {
        assertThat(accepted.getInputStream().readAllBytes()).containsExactly(7);
      }
    }
  }

  @Test
  void anAnswerThatIsReadLateIsTimedByWhenItCame() throws Exception {
    try (var listener = new ServerSocket(0, 1, SERVER)) {
      connect(DEVICE, listener, new byte[] {1});
      try (var accepted = listener.accept()) {
        // The kernel starts to stamp a moment after the first socket asks, so one may go without.
        boolean stamped;
        do {
          var resume = holdThread();
          long beforeUs = reactor.nowUs();
          accepted.getOutputStream().write(2);
          Thread.sleep(5);
          long resumedUs = reactor.nowUs();
          resume.complete(null);

          assertThat(heard.poll(10, SECONDS)).isEqualTo(new byte[] {2});
          assertThat(heardUs).isBetween(beforeUs, reactor.nowUs());
          stamped = heardUs < resumedUs;
        } while (!stamped);
      }
    }
  }

  @Test
  void aSocketThatIsClosedWhileUrgentNoLongerWakesTheThread() throws Exception {
    try (var listener = new ServerSocket(0, 1, SERVER)) {
      Socket socket = connect(DEVICE, listener, new byte[] {1});
      CompletableFuture.runAsync(() -> socket.setUrgent(true), reactor).join();
      assertThat(reactor.urgent).hasSize(1);

      CompletableFuture.runAsync(socket::close, reactor).join();
      assertThat(reactor.urgent).isEmpty();
    }
  }

  /** Keeps the thread busy until the result is completed. */
  private CompletableFuture<Void> holdThread() {
    var held = new CompletableFuture<Void>();
    var resume = new CompletableFuture<Void>();
    reactor.execute(
        () -> {
          held.complete(null);
          resume.join();
        });
    held.join();
    return resume;
  }

  private Socket connect(InetAddress device, ServerSocket listener, byte[] bytes) {
    var target = (InetSocketAddress) listener.getLocalSocketAddress();
    return CompletableFuture.supplyAsync(
            () -> {
              var socket = new Socket(reactor, Sockets.Type.TCP, device, target, this);
              socket.send(bytes);
              return socket;
            },
            reactor)
        .join();
  }

  private void send(Sockets.Type transport, SocketAddress target, byte[] bytes) {
    reactor.execute(
        () -> new Socket(reactor, transport, DEVICE, (InetSocketAddress) target, this).send(bytes));
  }

  @Override
  public void received(byte[] bytes) {
    heardUs = reactor.heardUs();
    heard.add(bytes);
  }

  @Override
  public void failed(Answer answer) {
    heard.add(answer);
  }
}
