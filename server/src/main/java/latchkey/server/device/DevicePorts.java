package latchkey.server.device;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import latchkey.linux.Capacity;
import latchkey.radius.RadiusListener;
import latchkey.radius.Responder;
import latchkey.server.Broker;
import latchkey.server.metrics.RequestMetrics;
import latchkey.tacacs.TacacsListener;
import latchkey.tacacs.Threads;
import org.jspecify.annotations.Nullable;

/** A server's TACACS+ and RADIUS ports, and the threads that serve them. */
public final class DevicePorts implements AutoCloseable {
  /**
   * @param radius takes logins and accounting
   * @param radiusAccounting a second port, for devices that cannot send both to one
   * @param balancers the senders that may name a device other than themselves
   * @param threads for TACACS+; each RADIUS port has half as many as the usual ones, and at least
   *     one
   */
  public record Options(
      InetSocketAddress tacacs,
      InetSocketAddress radius,
      @Nullable InetSocketAddress radiusAccounting,
      Predicate<InetAddress> balancers,
      Threads threads) {}

  private final TacacsListener tacacs;
  private final RequestMetrics metrics;
  private final List<RadiusListener> radius = new ArrayList<>();
  private @Nullable Thread starvation;

  private DevicePorts(Options options, Broker broker, RequestMetrics metrics) throws IOException {
    this.metrics = metrics;
    var clients = new Inventory.OverTacacs(broker, metrics, options.balancers());
    Capacity capacity = Capacity.ofThisProcess();
    try {
      tacacs =
          TacacsListener.open(
              options.tacacs(),
              clients,
              capacity.tacacs(),
              capacity.tacacsOfOne(),
              options.threads());
    } catch (IOException e) {
      throw cannotListen("TACACS+", options.tacacs(), e);
    }
  }

  /** Listens from now on, so call it after {@link Broker#whenOpen}. It blocks while it binds. */
  public static DevicePorts open(Options options, Broker broker, RequestMetrics metrics)
      throws IOException {
    var ports = new DevicePorts(options, broker, metrics);
    try {
      var clients = new Inventory.OverRadius(broker, metrics, options.balancers());
      ports.bindRadius(
          options.radius(),
          new Responder(clients, Responder.Port.AUTHENTICATION_AND_ACCOUNTING),
          options.threads().usual() / 2);
      if (options.radiusAccounting() != null) {
        ports.bindRadius(
            options.radiusAccounting(),
            new Responder(clients, Responder.Port.ACCOUNTING),
            options.threads().usual() / 2);
      }
      broker.pressure().watch(ports.tacacs::backlogMs);
      ports.radius.forEach(port -> broker.pressure().watch(port::backlogMs));
      ports.starvation = Starvation.watch(broker.spreading(), ports.tacacs::refuseAll);
      return ports;
    } catch (IOException e) {
      ports.close();
      throw e;
    }
  }

  /** Closes the ports and every connection. */
  @Override
  public void close() {
    if (starvation != null) {
      starvation.interrupt();
    }
    tacacs.close();
    radius.forEach(RadiusListener::close);
  }

  private void bindRadius(InetSocketAddress address, Responder responder, int threads)
      throws IOException {
    try {
      radius.add(RadiusListener.open(address, threads, responder, metrics.droppedRadius::inc));
      for (int i = 1; i < threads; i++) {
        radius.add(radius.getLast().another());
      }
    } catch (IOException e) {
      throw cannotListen("RADIUS", address, e);
    }
  }

  private static IOException cannotListen(
      String protocol, InetSocketAddress address, IOException cause) {
    return new IOException(
        "cannot listen for " + protocol + " on " + address + ": " + cause.getMessage(), cause);
  }
}
