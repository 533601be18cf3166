package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import latchkey.drill.history.Answer;
import latchkey.drill.load.net.Socket;
import latchkey.drill.load.plan.Stage;
import latchkey.linux.Sockets;

/** How one thread's devices reach the servers, and give up on them. */
final class Network {
  /** One sweep costs less than a timer for each exchange, nearly all of which end at once. */
  private static final long SWEEP_US = 50 * MILLISECOND;

  /** Whether devices are named in what they send, instead of by their source address. */
  final boolean proxied;

  final LastProbes lastProbes;

  private final Stage stage;
  private final List<InetSocketAddress> tacacs;
  private final List<InetSocketAddress> radius;

  /** With those that have ended since the last sweep. */
  private final List<Flight> flights = new ArrayList<>();

  Network(Stage stage, boolean proxied) {
    this.stage = stage;
    this.proxied = proxied;
    lastProbes = new LastProbes(stage.reactor());
    var servers = stage.plan().lab().servers();
    tacacs = servers.stream().map(server -> address(server.tacacs())).toList();
    radius = servers.stream().map(server -> address(server.radius())).toList();
    sweep();
  }

  Flight flight(long deadlineUs, BiConsumer<Answer, String> then) {
    flights.add(new Flight(deadlineUs, then));
    return flights.getLast();
  }

  Socket connect(Sockets.Type transport, Device device, int server, Socket.Listener listener) {
    InetSocketAddress target = (transport == Sockets.Type.TCP ? tacacs : radius).get(server);
    return new Socket(
        stage.reactor(), transport, proxied ? null : device.address, target, listener);
  }

  private void sweep() {
    long nowUs = stage.nowUs();
    flights.removeIf(Flight::hasEnded);
    flights.stream()
        .filter(flight -> flight.deadlineUs <= nowUs)
        .toList()
        .forEach(flight -> flight.end(Answer.TIMEOUT, ""));
    stage.reactor().after(SWEEP_US, this::sweep);
  }

  private static InetSocketAddress address(String hostAndPort) {
    URI uri = URI.create("//" + hostAndPort);
    var address = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the lab file names the unknown host " + uri.getHost());
    }
    return address;
  }
}
