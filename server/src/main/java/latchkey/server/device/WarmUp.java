package latchkey.server.device;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import latchkey.model.Prefix;
import latchkey.model.Standing;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Device;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.Platforms;
import latchkey.server.Broker;
import latchkey.server.decide.Asker;
import latchkey.server.metrics.RequestMetrics;
import latchkey.tacacs.AccountingRequest;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.AuthenticationStart;
import latchkey.tacacs.AuthorizationRequest;
import latchkey.tacacs.Body;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Client;
import latchkey.tacacs.Clients;
import latchkey.tacacs.Header;
import latchkey.tacacs.Packet;
import latchkey.tacacs.TacacsListener;
import latchkey.tacacs.Threads;
import latchkey.wire.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a new server's request path compiled before devices depend on it. Interpreted, it is so slow
 * that the server's share of the traffic would queue for seconds, and outwait its holds.
 *
 * <p>The server plays a device to itself, on a private port. Its user has a name that no principal
 * can have and tokens that were never minted, so no request can open, end or use a login.
 */
public final class WarmUp implements Clients {
  /** How much a server does before it opens. */
  public enum Extent {
    FULL(1, 1000),

    /**
     * For each of hundreds, which start together and share one store. The first to open get the
     * devices of all the others; see journal/storms-of-300-and-1000-servers.md.
     */
    BRIEF(10, 300);

    /** One session in so many has a login and its records, which the store must commit. */
    private final int loginOneIn;

    private final int permits;

    Extent(int loginOneIn, int permits) {
      this.loginOneIn = loginOneIn;
      this.permits = permits;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** The JVM compiles a rehearsed method at its 128th call. */
  private static final int ROUNDS = 200;

  /** A session mostly waits for the store, so several are played at once. */
  private static final int ROUNDS_AT_ONCE = 40;

  /** Until its store seems to be down, a server has better uses for its CPU than to play alone. */
  private static final int STALL_MS = 1000;

  /** From the lease. By then devices could be served, so more would keep them waiting. */
  private static final int SESSIONS_LIMIT_MS = 3000;

  private static final int PRELOAD_LIMIT_MS = 1500;
  private static final int REPLY_LIMIT_MS = 2000;
  private static final Caller NOBODY = new Caller("(warm-up)", "0", "192.0.2.1");

  private static final Arguments COMMAND =
      Arguments.of("service=shell", "cmd=show", "cmd-arg=clock", "cmd-arg=<cr>");

  private final SecureRandom random = new SecureRandom();
  private final byte[] key = new byte[16];
  private final Broker broker;
  private final Extent extent;
  private final Port unseen;
  private final Device device;
  private int sessionId;

  private WarmUp(Broker broker, String region, Extent extent) {
    this.extent = extent;
    this.broker = broker;
    unseen = new Port(broker, new RequestMetrics(new PrometheusRegistry()));
    random.nextBytes(key);
    Prefix loopback = Prefix.of(InetAddress.getLoopbackAddress());
    device =
        new Device(
            "warm-up",
            loopback,
            Platform.NXOS,
            region,
            List.of(),
            List.of(new Bytes(key)),
            true,
            0,
            false);
  }

  /**
   * Returns when the device ports should open, which is about a second after the lease, and at most
   * five.
   *
   * @param broker one whose audit log is not the server's own
   */
  public static void run(Broker broker, String region, Extent extent) throws IOException {
    var warmUp = new WarmUp(broker, region, extent);
    if (extent == Extent.FULL) {
      PolicyWarmUp.start(broker.whenOpen(), () -> broker.view().estate().policy());
    }
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (TacacsListener listener =
        TacacsListener.open(
            anyPort, warmUp, () -> Integer.MAX_VALUE, Integer.MAX_VALUE, Threads.exactly(1))) {
      var port = new InetSocketAddress(anyPort.getAddress(), listener.port());
      broker.whenOpenOrStalledFor(STALL_MS).join();
      int alone = warmUp.playAlone(port);
      broker.whenOpen().join();
      long readyNs = System.nanoTime();
      int withTheStore = warmUp.playWithTheStore(port);
      int lines = warmUp.preload();
      LOG.info(
          "Warmed up with {} rounds alone, and then in {} ms with {} of {} sessions and {} busy lines",
          alone,
          (System.nanoTime() - readyNs) / 1_000_000,
          withTheStore,
          ROUNDS,
          lines);
    }
  }

  @Override
  public Client at(InetAddress address) {
    return new TacacsDevice(
        unseen,
        device,
        Platforms.SHIPPED.of(device),
        device.prefix(),
        List.of(key),
        unseen.editions().of(broker.knowledge().estate()));
  }

  @Override
  public boolean isBalancer(InetAddress sender) {
    return false;
  }

  @Override
  public void complain(InetAddress sender, String problem) {
    LOG.debug("In the warm-up: {}", problem);
  }

  /** While the server waits for its store. */
  private int playAlone(InetSocketAddress port) throws IOException {
    int done = 0;
    for (; done < ROUNDS && !broker.whenOpen().isDone(); done++) {
      exchange(
          port,
          List.of(
              List.of(AuthenticationStart.pap(NOBODY, "no token")),
              List.of(
                  new AuthorizationRequest(NOBODY, Arguments.of("service=none")),
                  new AccountingRequest(AccountingRequest.STOP, NOBODY, COMMAND))),
          inMs(REPLY_LIMIT_MS));
    }
    return done;
  }

  private int playWithTheStore(InetSocketAddress port) throws IOException {
    long endNs = inMs(SESSIONS_LIMIT_MS);
    int done = 0;
    while (done < ROUNDS && leftMs(endNs) > 1 && hasLease()) {
      var connections = new ArrayList<List<Body>>();
      for (int i = 0; i < ROUNDS_AT_ONCE && done < ROUNDS; i++) {
        connections.addAll(session(done++));
      }
      exchange(port, connections, endNs);
    }
    return done;
  }

  /** Only a real line reaches a permit. The answers go to nobody. */
  private int preload() {
    List<Line> lines = hasLease() ? broker.preload(PRELOAD_LIMIT_MS).join() : List.of();
    for (Line line : lines.subList(0, Math.min(extent.permits, lines.size()))) {
      Device real = broker.view().estate().devices().get(line.device());
      if (real != null && real.prefix().isHost()) {
        var asker =
            new Asker(real, real.prefix(), line.user(), line.port(), line.remoteAddress(), line);
        broker.authorizer().command(asker, "show clock");
      }
    }
    return lines.size();
  }

  private boolean hasLease() {
    return broker.status().standing() != Standing.UNSURE;
  }

  /** The login has a connection to itself, and the rest share one, which costs less. */
  private List<List<Body>> session(int number) {
    if (number % extent.loginOneIn != 0) {
      return List.of(
          List.of(new AuthorizationRequest(NOBODY, COMMAND)),
          List.of(new AccountingRequest(AccountingRequest.STOP, NOBODY, COMMAND)));
    }
    String task = "task_id=" + number;
    Token token = Token.generate(broker.layout().homeOf(device), random);
    var shell = Arguments.of(task, "service=shell");

    return List.of(
        List.of(AuthenticationStart.pap(NOBODY, token.text())),
        List.of(
            new AuthorizationRequest(NOBODY, Arguments.of("service=shell", "cmd=")),
            new AccountingRequest(AccountingRequest.START, NOBODY, shell),
            new AuthorizationRequest(NOBODY, COMMAND),
            new AccountingRequest(AccountingRequest.STOP, NOBODY, COMMAND),
            new AccountingRequest(AccountingRequest.STOP, NOBODY, shell)));
  }

  /** Sends the requests of each connection, and then waits for the answers. */
  private void exchange(InetSocketAddress port, List<List<Body>> connections, long endNs)
      throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (List<Body> requests : connections) {
        var socket = new Socket(Proxy.NO_PROXY);
        sockets.add(socket);
        socket.connect(port, leftMs(endNs));
        var packets = new ByteArrayOutputStream();
        for (Body request : requests) {
          Header header = Header.opening(request, ++sessionId, requests.size() > 1);
          packets.writeBytes(Packet.seal(header, request, key).toBytes());
        }
        packets.writeTo(socket.getOutputStream());
        if (requests.size() > 1) {
          socket.shutdownOutput();
        }
      }
      for (Socket socket : sockets) {
        socket.setSoTimeout(leftMs(endNs));
        socket.getInputStream().readAllBytes();
      }
    } catch (SocketTimeoutException timeIsUp) {
      // The last round is left unfinished.
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static long inMs(int delayMs) {
    return System.nanoTime() + MILLISECONDS.toNanos(delayMs);
  }

  /** At least 1, since a socket takes 0 for no limit. */
  private static int leftMs(long endNs) {
    return (int) Math.max(1, (endNs - System.nanoTime()) / 1_000_000);
  }
}
