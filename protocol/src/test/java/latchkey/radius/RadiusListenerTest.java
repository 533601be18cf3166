package latchkey.radius;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import latchkey.linux.UdpPort;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RadiusListenerTest {
  private static final InetAddress DEVICE = InetAddress.ofLiteral("127.0.0.1");
  private static final int USUAL_BUFFER_BYTES = 212_992;

  private final FakeDevice device = new FakeDevice(DEVICE);
  private final AtomicLong dropped = new AtomicLong();
  private final Secret secret = new Secret(FakeDevice.OLD_KEY);
  @AutoClose private final DatagramSocket socket = new DatagramSocket(0, DEVICE);

  RadiusListenerTest() throws IOException {
    socket.setSoTimeout(60_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0", "::"})
  void eachReplyLeavesFromTheAddressThatWasAsked(String wildcard) throws Exception {
    device.decision = new CompletableFuture<>();
    try (RadiusListener listener = open(wildcard, 0)) {
      var first = new InetSocketAddress("127.0.0.2", listener.port());
      var second = new InetSocketAddress("127.0.0.3", listener.port());
      Packet login = secret.accessRequest(1, FakeDevice.RANDOM, "a token", List.of());
      Packet probe = secret.statusServer(2, FakeDevice.RANDOM);

      send(login, first);
      send(probe, second);
      assertAnswered(probe, second);
      device.decision.complete(FakeDevice.ACCEPT);
      assertAnswered(login, first);
    }
  }

  @Test
  void aPortOnOneAddressAnswersAfterAnEmptyAndAnOversizedDatagram() throws Exception {
    try (RadiusListener listener = open("127.0.0.2", 0)) {
      var server = new InetSocketAddress("127.0.0.2", listener.port());
      Packet probe = secret.statusServer(1, FakeDevice.RANDOM);

      socket.send(new DatagramPacket(new byte[0], 0, server));
      socket.send(new DatagramPacket(new byte[9000], 9000, server));
      send(probe, server);

      assertAnswered(probe, server);
      assertThat(device.complaints).hasSize(2);
    }
  }

  @Test
  void severalThreadsShareTheSendersOfAPortThatNoOtherServerCanTake() throws Exception {
    Set<Thread> answering = ConcurrentHashMap.newKeySet();
    var noting =
        new Clients() {
          @Override
          public Client at(InetAddress address) {
            answering.add(Thread.currentThread());
            return device.at(address);
          }

          @Override
          public boolean isBalancer(InetAddress sender) {
            return false;
          }

          @Override
          public boolean isServed(Responder.Port port) {
            return true;
          }

          @Override
          public void complain(InetAddress sender, String problem) {}
        };
    var responder = new Responder(noting, Responder.Port.AUTHENTICATION_AND_ACCOUNTING);
    try (var first = RadiusListener.open(new InetSocketAddress(DEVICE, 0), 2, responder, _ -> {});
        var _ = first.another()) {
      byte[] probe = secret.statusServer(1, FakeDevice.RANDOM).toBytes();
      for (int sender = 0; sender < 64; sender++) {
        try (var other = new DatagramSocket(0, DEVICE)) {
          other.setSoTimeout(60_000);
          other.send(new DatagramPacket(probe, probe.length, DEVICE, first.port()));
          other.receive(new DatagramPacket(new byte[Packet.MAX_BYTES], Packet.MAX_BYTES));
        }
      }
      assertThat(answering).hasSize(2);
      assertThatIOException().isThrownBy(() -> open("127.0.0.1", first.port()));
    }
  }

  @Test
  void eachDatagramOfABurstIsEitherReadOrCountedAsDropped() throws Exception {
    var port = portOfAUsualKernel();
    var junk = new DatagramPacket(new byte[4000], 4000, new InetSocketAddress(DEVICE, port.port()));
    int burst = 2 * USUAL_BUFFER_BYTES / junk.getLength() + 100;
    for (int i = 0; i < burst; i++) {
      socket.send(junk);
    }

    try (var _ = new RadiusListener(port, responder(), dropped::addAndGet)) {
      Patience.await(
          Duration.ofSeconds(60),
          () -> device.complaints.size() + dropped.get() == burst,
          () -> device.complaints.size() + " read and " + dropped + " dropped");
    }

    assertThat(dropped).hasPositiveValue();
  }

  @Test
  void aBurstFromManyDevicesWaitsWholeForAThreadThatIsOffItsCpu() throws Exception {
    UdpPort port = portOfAUsualKernel();
    var junk = new DatagramPacket(new byte[100], 100, new InetSocketAddress(DEVICE, port.port()));
    for (int sender = 0; sender < 600; sender++) {
      try (var other = new DatagramSocket(0, DEVICE)) {
        for (int i = 0; i < 5; i++) {
          other.send(junk);
        }
      }
    }

    try (var _ = new RadiusListener(port, responder(), dropped::addAndGet)) {
      Patience.await(
          Duration.ofSeconds(60),
          () -> device.complaints.size() + dropped.get() == 3000,
          () -> device.complaints.size() + " read and " + dropped + " dropped");
    }

    assertThat(dropped).hasValue(0);
  }

  @Test
  void aPortIsOneListenersUntilItCloses() throws Exception {
    int port;
    try (RadiusListener listener = open("127.0.0.2", 0)) {
      port = listener.port();
      assertThatIOException()
          .isThrownBy(() -> open("127.0.0.2", port))
          .withMessageContaining("already in use");
    }
    open("127.0.0.2", port).close();
  }

  private static UdpPort portOfAUsualKernel() {
    var room = new UdpPort.Room(RadiusListener.BURST_BYTES, USUAL_BUFFER_BYTES);
    return new UdpPort(new InetSocketAddress(DEVICE, 0), Packet.MAX_BYTES, room);
  }

  private RadiusListener open(String host, int port) throws IOException {
    return RadiusListener.open(
        new InetSocketAddress(host, port), 1, responder(), dropped::addAndGet);
  }

  private Responder responder() {
    return new Responder(device, Responder.Port.AUTHENTICATION_AND_ACCOUNTING);
  }

  private void send(Packet request, InetSocketAddress server) throws IOException {
    byte[] bytes = request.toBytes();
    socket.send(new DatagramPacket(bytes, bytes.length, server));
  }

  private void assertAnswered(Packet request, InetSocketAddress server) throws Exception {
    var datagram = new DatagramPacket(new byte[Packet.MAX_BYTES], Packet.MAX_BYTES);
    socket.receive(datagram);
    Packet reply = Packet.read(ByteBuffer.wrap(datagram.getData(), 0, datagram.getLength()));
    assertThat(datagram.getSocketAddress()).isEqualTo(server);
    assertThat(secret.verifiesReply(reply, request)).isTrue();
  }
}
