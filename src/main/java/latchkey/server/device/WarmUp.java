package latchkey.server.device;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import latchkey.model.Device;
import latchkey.model.Platform;
import latchkey.model.Prefix;
import latchkey.model.Standing;
import latchkey.model.Token;
import latchkey.server.Broker;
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
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** The JVM compiles a rehearsed method at its 128th call. */
  private static final int ROUNDS = 200;

  private static final int LIMIT_MS = 4000;
  private static final Caller NOBODY = new Caller("(warm-up)", "0", "192.0.2.1");

  private final SecureRandom random = new SecureRandom();
  private final byte[] key = new byte[16];
  private final Broker broker;
  private final RequestMetrics unseen = new RequestMetrics(new PrometheusRegistry());
  private final Device device;
  private final long endNs = System.nanoTime() + MILLISECONDS.toNanos(LIMIT_MS);

  private WarmUp(Broker broker, String region) {
    this.broker = broker;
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
   * Returns when that is done, within 4 s, or at once if the server has no lease.
   *
   * @param broker one whose audit log is not the server's own
   */
  public static void run(Broker broker, String region) throws IOException {
    var warmUp = new WarmUp(broker, region);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (TacacsListener listener = TacacsListener.open(anyPort, warmUp, Integer.MAX_VALUE, 1)) {
      var port = new InetSocketAddress(anyPort.getAddress(), listener.port());
      int done = 0;
      while (done < ROUNDS
          && warmUp.leftMs() > 0
          && broker.status().standing() != Standing.UNSURE) {
        warmUp.exchange(port, warmUp.session(done++));
      }
      LOG.info("Warmed up with {} of {} rounds", done, ROUNDS);
    }
  }

  @Override
  public Client at(InetAddress address) {
    return new TacacsDevice(
        broker,
        unseen,
        device,
        device.prefix(),
        List.of(key),
        new WeakReference<>(broker.view().estate()));
  }

  @Override
  public boolean isBalancer(InetAddress sender) {
    return false;
  }

  @Override
  public void complain(InetAddress sender, String problem) {
    LOG.debug("In the warm-up: {}", problem);
  }

  private List<Body> session(int number) {
    String task = "task_id=" + number;
    Token token = Token.generate(broker.layout().homeOf(device), random);
    var shell = Arguments.of(task, "service=shell");
    var command = Arguments.of("service=shell", "cmd=show", "cmd-arg=clock", "cmd-arg=<cr>");
    return List.of(
        AuthenticationStart.pap(NOBODY, token.text()),
        new AuthorizationRequest(NOBODY, Arguments.of("service=shell", "cmd=")),
        new AccountingRequest(AccountingRequest.START, NOBODY, shell),
        new AuthorizationRequest(NOBODY, command),
        new AccountingRequest(AccountingRequest.STOP, NOBODY, command),
        new AccountingRequest(AccountingRequest.STOP, NOBODY, shell));
  }

  /** Sends them all, each on a connection of its own, and then waits for the answers. */
  private void exchange(InetSocketAddress port, List<Body> requests) throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (Body request : requests) {
        var socket = new Socket(Proxy.NO_PROXY);
        sockets.add(socket);
        socket.connect(port, Math.max(1, leftMs()));
        Header header = Header.opening(request, random.nextInt(), false);
        socket.getOutputStream().write(Packet.seal(header, request, key).toBytes());
      }
      for (Socket socket : sockets) {
        socket.setSoTimeout(Math.max(1, leftMs()));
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

  private int leftMs() {
    return (int) ((endNs - System.nanoTime()) / 1_000_000);
  }
}
