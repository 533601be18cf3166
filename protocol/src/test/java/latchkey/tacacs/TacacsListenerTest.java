package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static latchkey.tacacs.FakeDevice.ADDRESS;
import static latchkey.tacacs.FakeDevice.PERMIT;
import static latchkey.tacacs.FakeDevice.SHOW;
import static latchkey.tacacs.Wire.opening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TacacsListenerTest {
  private static final int MAX_CONNECTIONS = 4;

  private final FakeDevice device = new FakeDevice();
  private final TacacsListener listener =
      TacacsListener.open(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          device,
          () -> MAX_CONNECTIONS,
          1,
          Threads.exactly(1));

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
      assertThat(lastReply(socket)).isEqualTo(PERMIT);
    }
  }

  @Test
  void aCommandThatIsNeverDecidedIsDeniedThoughNothingElseWakesTheThread() throws Exception {
    device.decision = CompletableFuture::new;
    try (Socket socket = connect(ADDRESS)) {
      socket.getOutputStream().write(opening(SHOW, 1, false));
      assertThat(lastReply(socket)).isEqualTo(device.outOfTime());
    }
  }

  @Test
  void heldConnectionsSpreadToThreadsThatJoin() throws Exception {
    int held = 32;
    var sockets = new ArrayList<Socket>();
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var port = TacacsListener.open(anyPort, device, () -> held, held, new Threads(1, 1, 3))) {
      for (int i = 0; i < held; i++) {
        sockets.add(new Socket(anyPort.getAddress(), port.port(), ADDRESS, 0));
        ask(sockets.getLast(), opening(SHOW, 1, true));
      }
      device.decision =
          () -> {
            threads.add(Thread.currentThread());
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            return CompletableFuture.completedFuture(PERMIT);
          };

      while (threads.size() < 3) {
        for (Socket socket : sockets) {
          socket.getOutputStream().write(opening(SHOW, 2, true));
        }
        for (Socket socket : sockets) {
          assertThat(ask(socket, new byte[0])).isEqualTo(PERMIT);
        }
      }

    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aThreadThatGetsNoCpuLeavesItsNewConnectionsToAnother() throws Exception {
    var sockets = new ArrayList<Socket>();
    var stuck = new CompletableFuture<Void>();
    var released = new CompletableFuture<AuthorizationReply>();
    device.decision =
        () -> CompletableFuture.completedFuture(stuck.complete(null) ? released.join() : PERMIT);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var port = TacacsListener.open(anyPort, device, () -> 4096, 4096, Threads.exactly(2))) {
      try {
        // The first keeps its thread. The next 32 must be answered, and the rest wake the other.
        while (sockets.size() <= 32 || !allHaveReplies(sockets.subList(1, 33))) {
          sockets.add(new Socket(anyPort.getAddress(), port.port(), ADDRESS, 0));
          sockets.getLast().getOutputStream().write(opening(SHOW, 1, false));
          stuck.join();
          Thread.sleep(sockets.size() <= 32 ? 0 : 50);
        }
        for (Socket socket : sockets.subList(1, 33)) {
          assertThat(lastReply(socket)).isEqualTo(PERMIT);
        }
      } finally {
        released.complete(PERMIT);
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  private static boolean allHaveReplies(List<Socket> sockets) throws IOException {
    for (Socket socket : sockets) {
      if (socket.getInputStream().available() == 0) {
        return false;
      }
    }
    return true;
  }

  @Test
  void aCommandThatHasBecomePermittedIsNotDeniedAtItsDeadline() throws Exception {
    device.decision = CompletableFuture::new;
    device.promptPermit = PERMIT;
    try (Socket socket = connect(ADDRESS)) {
      socket.getOutputStream().write(opening(SHOW, 1, false));
      assertThat(lastReply(socket)).isEqualTo(PERMIT);
    }
  }

  @Test
  void newConnectionsTakeTurnsWithThousandsOfBusyHeldOnes() throws Exception {
    int held = 2048;
    int fresh = 200;
    var sockets = new ArrayList<Socket>();
    var blocked = new CompletableFuture<Void>();
    var allQueued = new CompletableFuture<AuthorizationReply>();
    var asked = new AtomicInteger();
    var recordsByTheLastCommand = new CompletableFuture<Integer>();
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var large =
        TacacsListener.open(anyPort, device, () -> 2 * held, 2 * held, Threads.exactly(1))) {
      for (int i = 0; i <= held; i++) {
        sockets.add(new Socket(anyPort.getAddress(), large.port(), ADDRESS, 0));
        ask(sockets.getLast(), opening(SHOW, 1, true));
      }
      device.decision =
          () -> {
            blocked.complete(null);
            if (asked.getAndIncrement() == held) {
              recordsByTheLastCommand.complete(device.records.size());
            }
            return CompletableFuture.completedFuture(allQueued.join());
          };
      for (Socket socket : sockets) {
        socket.getOutputStream().write(opening(SHOW, 2, true));
        blocked.join();
      }
      for (int i = 0; i < fresh; i++) {
        sockets.add(new Socket(anyPort.getAddress(), large.port(), ADDRESS, 0));
        sockets.getLast().getOutputStream().write(opening(FakeDevice.STOP, 1, false));
      }

      allQueued.complete(PERMIT);

      assertThat(recordsByTheLastCommand.join()).isEqualTo(fresh);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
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

  @Test
  void aLateReplySurvivesBytesThatTheDeviceShouldNotHaveSent() throws Exception {
    var decision = new CompletableFuture<AuthorizationReply>();
    device.decision = () -> decision;
    try (Socket socket = connect(ADDRESS)) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(opening(SHOW, 1, false));
      while (decision.getNumberOfDependents() == 0) {
        Thread.sleep(1);
      }
      socket.getOutputStream().write(opening(SHOW, 2, false));
      decision.complete(PERMIT);
      assertThat(lastReply(socket)).isEqualTo(PERMIT);
    }
  }

  @Test
  void aReplyGoesOutThoughStrayBytesComeJustBeforeTheClose() throws Exception {
    var asked = new CompletableFuture<Void>();
    var strayed = new CompletableFuture<AuthorizationReply>();
    device.decision =
        () -> {
          asked.complete(null);
          return CompletableFuture.completedFuture(strayed.join());
        };
    try (Socket socket = connect(ADDRESS)) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(opening(SHOW, 1, false));
      asked.join();
      socket.getOutputStream().write(0);
      strayed.complete(PERMIT);
      byte[] reply = socket.getInputStream().readNBytes(Header.BYTES + PERMIT.encode().length);
      assertThat(Packet.read(ByteBuffer.wrap(reply)).open(FakeDevice.KEY)).isEqualTo(PERMIT);
    }
  }

  @Test
  void aPacketMayComeByteByByte() throws Exception {
    try (Socket socket = connect(ADDRESS)) {
      socket.setTcpNoDelay(true);
      for (byte next : opening(SHOW, 1, false)) {
        socket.getOutputStream().write(next);
        Thread.sleep(1);
      }
      assertThat(lastReply(socket)).isEqualTo(PERMIT);
    }
  }

  @Test
  void packetsCutAnywhereByFullBuffersAreAllAnsweredInOrder() throws Exception {
    int count = 5000;
    var requests = new ByteArrayOutputStream();
    for (int id = 0; id < count; id++) {
      requests.writeBytes(opening(SHOW, id, true));
    }
    try (Socket socket = connect(ADDRESS)) {
      requests.writeTo(socket.getOutputStream());
      socket.shutdownOutput();
      ByteBuffer replies = ByteBuffer.wrap(socket.getInputStream().readAllBytes());
      for (int id = 0; id < count; id++) {
        assertThat(Packet.read(replies).header().sessionId()).isEqualTo(id);
      }
      assertThat(replies.hasRemaining()).isFalse();
    }
  }

  @Test
  void aFinishedConnectionGivesItsPlaceBack() throws Exception {
    for (int id = 0; id < 10 * MAX_CONNECTIONS; id++) {
      try (Socket socket = connect(ADDRESS)) {
        socket.getOutputStream().write(opening(SHOW, id, false));
        assertThat(lastReply(socket)).isEqualTo(PERMIT);
      }
    }
  }

  @Test
  void aSilentConnectionIsClosedWhenItsTimeIsUp() throws Exception {
    try (Socket socket = connect(ADDRESS)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(device.complaints).containsExactly("no whole packet within 10 s");
  }

  @Test
  void othersAreServedWhileOversizedSlowAndSilentSendersAreDropped() throws Exception {
    byte[] request = opening(SHOW, 1, true);
    try (Socket served = connect(ADDRESS);
        Socket silent = connect(FakeDevice.BALANCER);
        Socket slow = connectThroughBalancer();
        Socket oversized = connectThroughBalancer()) {
      slow.getOutputStream().write(request, 0, request.length - 1);
      byte[] header = ByteBuffer.allocate(Header.BYTES).put(request, 0, 8).putInt(1 << 30).array();
      oversized.getOutputStream().write(header);

      assertThat(oversized.getInputStream().read()).isEqualTo(-1);
      assertThat(ask(served, request)).isEqualTo(PERMIT);
      assertThat(device.complaints).containsExactly("a packet is larger than 65536 bytes");

      assertThat(silent.getInputStream().read()).isEqualTo(-1);
      assertThat(slow.getInputStream().read()).isEqualTo(-1);
      assertThat(ask(served, request)).isEqualTo(PERMIT);
    }
  }

  @Test
  void aReplyThatWasOwedToAClosedConnectionNeverReachesALaterOne() throws Exception {
    var late = new CompletableFuture<AuthorizationReply>();
    var asked = new CompletableFuture<Void>();
    device.decision = () -> asked.complete(null) ? late : CompletableFuture.completedFuture(PERMIT);
    try (Socket gone = connectThroughBalancer()) {
      gone.getOutputStream().write(opening(FakeDevice.STOP, 1, true));
      gone.getOutputStream().write(opening(SHOW, 2, true));
      asked.join();
      gone.setSoLinger(true, 0);
    }
    for (int id = 3; id < 20; id++) {
      try (Socket next = connectThroughBalancer()) {
        assertThat(ask(next, opening(SHOW, id, true))).isEqualTo(PERMIT);
        if (id == 10) {
          late.complete(AuthorizationReply.fail("For the first."));
          device.disk.complete(AccountingReply.KEPT);
        }
        assertThat(ask(next, opening(SHOW, id, true))).isEqualTo(PERMIT);
        next.shutdownOutput();
        assertThat(next.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void aConnectionInheritsNothingFromTheOneBefore() throws Exception {
    for (int id = 0; id < 10; id++) {
      try (Socket proxied = connectThroughBalancer()) {
        proxied.getOutputStream().write(opening(SHOW, id, false));
        assertThat(lastReply(proxied)).isEqualTo(PERMIT);
      }
      try (Socket unnamed = connect(FakeDevice.BALANCER)) {
        unnamed.getOutputStream().write(opening(SHOW, id, false));
        assertThat(unnamed.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void aCommandOnAConnectionOfItsOwnLeavesUnderAHundredBytesOfGarbage() throws Exception {
    var permit = CompletableFuture.completedFuture(AuthorizationReply.PERMITTED);
    var thread = new AtomicLong();
    device.decision =
        () -> {
          thread.set(Thread.currentThread().threadId());
          return permit;
        };
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    // Foreign calls allocate until they are compiled.
    for (int round = 0; round < 100 && least >= 100; round++) {
      long before = round == 0 ? 0 : threads.getThreadAllocatedBytes(thread.get());
      for (int id = 0; id < 500; id++) {
        try (Socket socket = connect(ADDRESS)) {
          socket.getOutputStream().write(opening(SHOW, id, false));
          assertThat(lastReply(socket)).isEqualTo(PERMIT);
        }
      }
      least = Math.min(least, (threads.getThreadAllocatedBytes(thread.get()) - before) / 500);
    }
    assertThat(least).isLessThan(100);
  }

  @Test
  void whileItRefusesAllItHangsUpOnEveryDeviceAndTakesNoNewOne() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port());
    listener.close();
    var owed = new CompletableFuture<AuthorizationReply>();
    var asked = new CompletableFuture<Void>();
    try (var fixed = TacacsListener.open(address, device, () -> 64, 16, new Threads(2, 3, 4));
        Socket idle = connect(ADDRESS);
        Socket waiting = connect(ADDRESS)) {
      assertThat(ask(idle, opening(SHOW, 1, true))).isEqualTo(PERMIT);
      device.decision =
          () -> asked.complete(null) ? owed : CompletableFuture.completedFuture(PERMIT);
      waiting.getOutputStream().write(opening(SHOW, 2, true));
      asked.join();

      fixed.refuseAll(true);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
      assertThat(waiting.getInputStream().read()).isEqualTo(-1);
      owed.complete(PERMIT);
      Patience.await(Duration.ofSeconds(30), () -> !connects(), () -> "it still listens");

      fixed.refuseAll(false);
      Patience.await(Duration.ofSeconds(30), this::connects, () -> "it still refuses");
      try (Socket again = connect(ADDRESS)) {
        assertThat(ask(again, opening(SHOW, 3, true))).isEqualTo(PERMIT);
      }
    }
  }

  /** In a server, an exception that ends a thread ends the process. */
  @Test
  void aThreadThatOutlastsTheCloseEndsCleanlyAndLeavesTheNextPortAlone() throws Exception {
    var late = new CompletableFuture<Thread>();
    var decided = new CompletableFuture<AuthorizationReply>();
    var thrown = new CompletableFuture<Throwable>();
    device.decision =
        () -> {
          late.complete(Thread.currentThread());
          return CompletableFuture.completedFuture(decided.join());
        };
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Socket asking = connect(ADDRESS)) {
      asking.getOutputStream().write(opening(SHOW, 1, false));
      late.join().setUncaughtExceptionHandler((_, failure) -> thrown.complete(failure));

      listener.close();
      assertThat(connects()).isFalse();

      try (var next = TacacsListener.open(anyPort, device, () -> 4, 4, Threads.exactly(1));
          var socket = new Socket(anyPort.getAddress(), next.port(), ADDRESS, 0)) {
        decided.complete(PERMIT);
        late.join().join();
        assertThat(thrown).isNotDone();
        assertThat(ask(socket, opening(SHOW, 2, true))).isEqualTo(PERMIT);
      }
    }
  }

  private boolean connects() {
    try (Socket _ = connect(ADDRESS)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void aSecondServerCannotShareThePort() {
    var taken = new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port());
    assertThatIOException()
        .isThrownBy(
            () ->
                TacacsListener.open(taken, device, () -> MAX_CONNECTIONS, 1, new Threads(1, 2, 3)))
        .withMessageContaining("address already in use");
  }

  @Test
  void everyThreadAnswersOnAWildcardAddressAndNoneAfterTheClose() throws Exception {
    int port;
    try (var wide =
        TacacsListener.open(
            new InetSocketAddress("0.0.0.0", 0), device, () -> 64, 16, new Threads(2, 3, 4))) {
      port = wide.port();
      for (int id = 0; id < 50; id++) {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port, ADDRESS, 0)) {
          socket.getOutputStream().write(opening(SHOW, id, false));
          assertThat(lastReply(socket)).isEqualTo(PERMIT);
        }
      }
    }
    assertThatIOException().isThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), port));
  }

  private static Body lastReply(Socket socket) throws Exception {
    byte[] bytes = socket.getInputStream().readAllBytes();
    return Packet.read(ByteBuffer.wrap(bytes)).open(FakeDevice.KEY);
  }

  private static Body ask(Socket socket, byte[] request) throws Exception {
    socket.getOutputStream().write(request);
    byte[] reply = socket.getInputStream().readNBytes(Header.BYTES + PERMIT.encode().length);
    return Packet.read(ByteBuffer.wrap(reply)).open(FakeDevice.KEY);
  }

  private Socket connectThroughBalancer() throws IOException {
    Socket socket = connect(FakeDevice.BALANCER);
    socket.getOutputStream().write(ProxyHeader.encode(new InetSocketAddress(ADDRESS, 1)));
    return socket;
  }

  private Socket connect(InetAddress from) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), listener.port(), from, 0);
  }
}
